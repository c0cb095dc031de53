// The headline figures, each with its chart.

import {listRuns, projectTime, renderChart, renderLine, renderTrend} from './chart.js';
import {describeAge, describeAudience, describeBitrateSample, isCurrent} from './coverage.js';
import {createElement, renderNote, renderPanel} from './dom.js';
import {formatBitrate, formatCount, formatDollars, formatNumber, formatPercent, formatRate, formatTime} from './format.js';
import {findSample} from './series.js';

/** @import {Cluster, Period, Sample} from './types.js' */

export const HIGH_STALL_RATIO = 0.01;
/** A sample this close to the start of a budget window may have the spend of the previous one. */
const WINDOW_LAG_MS = 4000;

const STALLS = /** @type {const} */ ({id: 'stalls', title: 'Stalled', field: 'stall_ratio', format: formatPercent, minScale: 0.002});
const BITRATE = /** @type {const} */ ({id: 'bitrate', title: 'Mean bitrate', field: 'mean_bitrate_kbps', format: formatBitrate, minScale: 1});
const VIEWERS = /** @type {const} */ ({id: 'viewers', title: 'Viewers', field: 'viewer_count', format: formatNumber, minScale: 1});
const MOVES = /** @type {const} */ ({id: 'move-rate', title: 'Moves', field: 'moves_per_second', format: formatRate, minScale: 10});
const SPEND = /** @type {const} */ ({id: 'spend', title: 'Spend in the window', field: 'spent_dollars', format: formatDollars, minScale: 0.01});

/** @typedef {typeof STALLS | typeof BITRATE | typeof VIEWERS | typeof MOVES} AudienceFigure */

/** @param {string} text @param {string} className */
const renderValue = (text, className = '') => createElement('p', {class: `value ${className}`}, text);

/** @param {Cluster} cluster @param {Sample[]} samples */
function renderSpend({budget, time, may_be_superseded: mayBeSuperseded}, samples) {
  if (mayBeSuperseded) {
    return renderPanel('spend', 'Spend in this window', renderValue('unknown', 'warning'), renderNote(describeAge(budget.coverage, time)));
  }
  const period = {startMs: Date.parse(budget.window_start), endMs: Date.parse(budget.window_end), incidents: []};
  const scale = 1.08 * Math.max(budget.cap_dollars, budget.forecast_dollars ?? 0);
  /** @param {string} className @param {number} dollars */
  const renderLimit = (className, dollars) => renderLine(className, [[0, dollars / scale], [1, dollars / scale]]);
  const nextCap = budget.next_cap_dollars === budget.cap_dollars ? '' : `, next cap ${formatDollars(budget.next_cap_dollars)}`;
  const {spent_dollars: spent = 0, estimated_dollars: estimated = 0, forecast_dollars: forecast = 0} = budget;
  const isKnown = isCurrent(budget.coverage);
  // The spend is an upper bound, so the forecast of the bill can be below it.
  const isRange = estimated > spent / 10 || forecast < spent && estimated > 0;
  const range = `${isRange ? `${formatDollars(spent - estimated)} to ` : ''}${formatDollars(spent)}`;
  const lastKnown = budget.coverage.state === 'stale' ? `last ${formatDollars(spent)}, ` : '';
  const outlook = isKnown ? `forecast ${formatDollars(forecast)} (${formatPercent(forecast / budget.cap_dollars, 0)} of the cap)` :
    lastKnown + describeAge(budget.coverage, time);
  const {enforced_viewer_count: enforcedCount = 0, manifest_viewer_count: manifestCount = 0} = budget;
  const limits = enforcedCount + manifestCount > 0 ?
    `; ${formatCount(enforcedCount, 'viewer')} enforced, ${formatNumber(manifestCount)} by shared playlists or a manifest` : '';
  return renderPanel('spend', `Spend in this window${isRange && isKnown ? ', metered to bound' : ''}`,
    renderValue(isKnown ? `${range} of ${formatDollars(budget.cap_dollars)}` : 'unknown', budget.is_cap_pending || !isKnown ? 'warning' : ''),
    renderNote(outlook + nextCap + limits),
    ...renderChart(listRuns(samples.filter((sample) => sample.time_ms > period.startMs + WINDOW_LAG_MS), SPEND.field, period, scale), period, `cap ${formatDollars(budget.cap_dollars)}`,
      isKnown && renderLine('forecast', [[projectTime(period, Date.parse(time)), Math.min(spent, forecast) / scale], [1, forecast / scale]]),
      renderLimit('target', budget.target_dollars), renderLimit('cap', budget.cap_dollars)));
}

/** @param {Cluster} cluster @param {Sample[]} samples @param {Period} period */
export function renderLiveFigures(cluster, samples, period) {
  const {audience} = cluster;
  /** @param {AudienceFigure} figure @param {number | undefined} value @param {string} liveNote @param {string} className */
  const renderFigure = (figure, value, liveNote, className = '') => renderPanel(figure.id, figure.title,
    renderValue(figure.format(value), className || (audience.coverage.state === 'live' ? '' : 'warning')),
    renderNote(isCurrent(audience.coverage) ? describeAudience(audience.coverage, liveNote) : describeAge(audience.coverage, cluster.time)),
    ...renderTrend(samples, period, figure));
  const missing = audience.missing_count ? `; ${formatNumber(audience.missing_count)} more have left or reach no edge` : '';
  const lateCount = (cluster.late_audiences ?? []).reduce((sum, {viewer_count: count}) => sum + count, 0);
  const late = lateCount ? `; without ${formatNumber(lateCount)} of late logs` : '';
  const stallClass = (audience.stall_ratio ?? 0) >= HIGH_STALL_RATIO ? 'critical' : '';
  return createElement('div', {id: 'figures'},
    renderFigure(STALLS, audience.stall_ratio, formatCount(audience.stalled_count, 'viewer') + late, stallClass),
    renderFigure(BITRATE, audience.mean_bitrate_kbps, `${formatPercent(audience.premium_share, 1)} on premium paths${describeBitrateSample(audience)}`),
    renderFigure(VIEWERS, audience.viewer_count, `${formatNumber(cluster.waiting_count)} waiting to join${missing}${late}`),
    renderFigure(MOVES, cluster.moves_per_second, 'viewers changing PoP'),
    renderSpend(cluster, samples));
}

/**
 * Shows figures as they were at timeMs.
 * @param {string} idPrefix
 * @param {(AudienceFigure | typeof SPEND)[]} figures
 * @param {Sample[]} samples
 * @param {Period} period
 * @param {number} timeMs
 */
function renderRecordedFigures(idPrefix, figures, samples, period, timeMs) {
  const sample = findSample(samples, timeMs);
  const note = `at ${formatTime(timeMs)}${sample?.is_partial ? ', incomplete' : ''}`;
  return createElement('div', {id: `${idPrefix}figures`}, ...figures.map((figure) => renderPanel(idPrefix + figure.id, figure.title,
    renderValue(figure.format(sample?.[figure.field])), renderNote(note), ...renderTrend(samples, period, figure))));
}

/** @param {Sample[]} samples @param {Period} period @param {number} timeMs */
export const renderPastFigures = (samples, period, timeMs) => renderRecordedFigures('', [STALLS, BITRATE, VIEWERS, MOVES, SPEND], samples, period, timeMs);

/** Shows the history of one PoP, provider, region or ISP. @param {Sample[]} samples @param {Period} period */
export function renderGroupFigures(samples, period) {
  const figures = [STALLS, BITRATE, VIEWERS, MOVES].filter((figure) => samples.some((sample) => figure.field in sample));
  if (period.atMs !== undefined) {
    return renderRecordedFigures('group-', figures, samples, period, period.atMs);
  }
  // The newest sample is too old to show as a live value.
  return createElement('div', {id: 'group-figures'},
    ...figures.map((figure) => renderPanel(`group-${figure.id}`, figure.title, ...renderTrend(samples, period, figure))));
}
