// The API omits a figure that it does not know.
const UNKNOWN = 'unknown';

/** @param {number | undefined} value @param {number} digits */
export const formatNumber = (value, digits = 0) =>
  value?.toLocaleString('en-US', {minimumFractionDigits: digits, maximumFractionDigits: digits}) ?? UNKNOWN;

/** @param {number | undefined} count @param {string} noun Its plural must end in s. */
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;

/** @param {number | undefined} ratio @param {number} digits */
export const formatPercent = (ratio, digits = 2) => ratio === undefined ? UNKNOWN : `${(100 * ratio).toFixed(digits)}%`;

/** @param {number | undefined} dollars */
export const formatDollars = (dollars) =>
  dollars === undefined ? UNKNOWN : `$${formatNumber(dollars, dollars >= 100 ? 0 : dollars >= 0.1 ? 2 : 4)}`;

/** @param {number | undefined} count */
export const formatRate = (count) => count === undefined ? UNKNOWN : `${formatNumber(count)} /s`;

/** @param {number | undefined} kbps */
export function formatBitrate(kbps) {
  if (kbps === undefined) {
    return UNKNOWN;
  }
  return kbps >= 1e6 ? `${formatNumber(kbps / 1e6, 1)} Gbit/s` : `${formatNumber(kbps / 1e3, 2)} Mbit/s`;
}

/** Returns the UTC time of day. @param {string | number} instant */
export const formatTime = (instant) => new Date(instant).toISOString().slice(11, 19);

/** Returns the UTC date. @param {string | number} instant */
export const formatDate = (instant) => new Date(instant).toISOString().slice(0, 10);

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  return seconds < 120 ? `${seconds} s` : seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** @param {{mode: string, canary_share: number}} steering */
export const formatMode = ({mode, canary_share: share}) => mode === 'canary' ? `canary ${formatPercent(share, 1)}` : mode;
