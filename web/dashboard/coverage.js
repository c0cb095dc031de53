// Describes figures that are incomplete, old or unknown.

import {formatDuration, formatNumber} from './format.js';

/** @import {Audience, Coverage} from './types.js' */

/** @param {Coverage} coverage */
export const isCurrent = (coverage) => coverage.state === 'live' || coverage.state === 'partial';

/** @param {Coverage} coverage @param {string} now */
export const describeAge = (coverage, now) =>
  coverage.as_of ? `no data for ${formatDuration(Date.parse(now) - Date.parse(coverage.as_of))}` : 'no data yet';

/** Marks a count that lacks the viewers of some edges. @param {Audience} audience */
export const formatViewerCount = ({viewer_count: count, coverage}) => formatNumber(count) + (coverage.state === 'partial' ? '+' : '');

/**
 * Returns liveText, or else what the figures about viewers lack.
 * @param {Coverage} coverage
 * @param {string} liveText
 */
export function describeAudience(coverage, liveText) {
  if (coverage.state === 'live') {
    return liveText;
  }
  return isCurrent(coverage) ? `incomplete: ${coverage.reporting_count} of ${coverage.source_count} edges report` : 'unknown: no edge reports';
}

/** Returns the sample size of a mean bitrate that not all playing viewers report, or ''. @param {Audience} audience */
export const describeBitrateSample = ({viewer_count: viewerCount = 0, stalled_count: stalledCount = 0, bitrate_viewer_count: sampleCount = 0}) =>
  sampleCount < viewerCount - stalledCount ? ` (${formatNumber(sampleCount)} of ${formatNumber(viewerCount - stalledCount)} report a bitrate)` : '';
