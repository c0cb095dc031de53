// The comparison of a canary's arms.
import {renderPanel, renderTable} from './dom.js';
import {formatBitrate, formatDate, formatDollars, formatMode, formatNumber, formatPercent, formatTime} from './format.js';

/** @import {Cluster, Comparison, Estimate, Figure, Interval, Outcome} from './types.js' */

const MAX_COMPARISON_COUNT = 3;

/** @type {Record<Figure['name'], {title: string, format: (value: number) => string}>} */
const FIGURES = {
  stall_ratio: {title: 'Stalled, %', format: (ratio) => formatNumber(100 * ratio, 4)},
  mean_bitrate_kbps: {title: 'Bitrate, kbit/s', format: (kbps) => formatNumber(kbps)},
  dollars_per_viewer_hour: {title: 'Cost, $/viewer-hour', format: (dollars) => formatNumber(dollars, 5)},
};

/** @param {Figure} figure */
function buildFigureCells(figure) {
  const {title, format} = FIGURES[figure.name];
  /** @param {Interval | undefined} interval */
  const formatInterval = (interval) => interval ? `${format(interval.value)} (${format(interval.low)} to ${format(interval.high)})` : '';
  /** @param {Estimate} estimate */
  const formatSample = (estimate) => `${formatNumber(estimate.session_count)}, ${formatPercent(estimate.coverage, 0)}`;
  return [title, figure.conclusion === 'none' ? `None: ${figure.reason}` : `${figure.conclusion === 'lower' ? 'Lower' : 'Higher'} when steered`,
    formatInterval(figure.difference), formatSample(figure.steered), formatSample(figure.unsteered)];
}

/** @param {Outcome} outcome */
const buildOutcomeCells = (outcome) => outcome.viewer_hours === 0 ? ['0', '0', '', '', '', ''] : [formatNumber(outcome.mean_viewer_count),
  formatNumber(outcome.viewer_hours, 1), formatPercent(outcome.stall_ratio, 3),
  formatPercent(outcome.bitrate_viewer_hours && outcome.bitrate_viewer_hours / outcome.viewer_hours, 0),
  formatBitrate(outcome.mean_bitrate_kbps), formatDollars(outcome.dollars_per_viewer_hour)];

/** @param {Comparison} period @param {boolean} isCurrent */
const renderPeriod = (period, isCurrent) => [
  renderTable(['Period', 'Sessions', 'Viewers', 'Viewer-hours', 'Stalled', 'With bitrate', 'Bitrate', 'Cost per viewer-hour'], [
    [formatMode(period), 'Steered', ...buildOutcomeCells(period.steered)],
    [`${formatDate(period.since)} ${formatTime(period.since)} to ${isCurrent ? 'now' : formatTime(period.until)}`, 'Unsteered', ...buildOutcomeCells(period.unsteered)],
  ], '', 2),
  period.figures && renderTable(['Figure', 'Conclusion', 'Difference (95% interval)', 'Steered sessions, coverage', 'Unsteered sessions, coverage'],
    period.figures.map(buildFigureCells), '', 2),
];

/** @param {Cluster} cluster */
export function renderComparisons({comparison, earlier_comparisons: earlier = []}) {
  const periods = [...comparison ? [comparison] : [], ...earlier].slice(0, MAX_COMPARISON_COUNT);
  return periods.length > 0 && renderPanel('comparison', 'Steered sessions against the rest', ...periods.flatMap((period) => renderPeriod(period, period === comparison)));
}
