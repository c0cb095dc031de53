// The row of headline figures, each with its chart.

import {createElement, renderNote, renderPanel} from './dom.js';
import {formatBitrate, formatDollars, formatDuration, formatNumber, formatPercent, formatTime} from './format.js';

/** @import {Cluster, Sample} from './types.js' */

const CHART_SIZE = 100;
const MIN_SPAN_MS = 60_000;
const MAX_SPAN_MS = 600_000;
export const HIGH_STALL_RATIO = 0.01;

/** @param {number[][]} points Pairs of x and y from 0 to 1, with y upward. */
const buildPath = (points) => points.map(([x, y], index) =>
  `${index ? 'L' : 'M'}${(CHART_SIZE * x).toFixed(2)} ${(CHART_SIZE * (1 - y)).toFixed(2)}`).join('');

/** @param {string} className @param {number[][]} points */
const renderLine = (className, points) => createElement('path', {class: className, d: buildPath(points)});

/** @param {number[][]} points @param {...Element} overlays */
function renderChart(points, ...overlays) {
  const outline = points.length ? [[points[0][0], 0], ...points, [points[points.length - 1][0], 0]] : [];
  return createElement('svg', {viewBox: `0 0 ${CHART_SIZE} ${CHART_SIZE}`, preserveAspectRatio: 'none', 'aria-hidden': 'true'},
    renderLine('area', outline), renderLine('line', points), ...overlays);
}

/** @param {string} left @param {string} right */
const renderAxis = (left, right) => createElement('p', {class: 'axis'}, createElement('span', {}, left), createElement('span', {}, right));

/**
 * @param {Sample[]} timeline
 * @param {keyof Sample} field
 * @param {(value: number) => string} format
 * @param {number} minScale The least value at the top of the chart, so that noise stays flat.
 */
function renderTrend(timeline, field, format, minScale) {
  const end = timeline.at(-1)?.time_ms ?? 0;
  const samples = timeline.filter((sample) => end - sample.time_ms <= MAX_SPAN_MS);
  const span = Math.max(MIN_SPAN_MS, end - (samples[0]?.time_ms ?? end));
  const peak = Math.max(0, ...samples.map((sample) => sample[field]));
  const scale = Math.max(minScale, 1.1 * peak);
  return [
    renderChart(samples.map((sample) => [1 - (end - sample.time_ms) / span, sample[field] / scale])),
    renderAxis(`last ${formatDuration(span)}`, `peak ${format(peak)}`),
  ];
}

/** @param {string} text @param {string} className */
const renderValue = (text, className = '') => createElement('p', {class: `value ${className}`}, text);

/** @param {Cluster} cluster @param {Sample[]} timeline */
function renderSpend({budget, time}, timeline) {
  const [start, end] = [Date.parse(budget.window_start), Date.parse(budget.window_end)];
  const scale = 1.08 * Math.max(budget.cap_dollars, budget.forecast_dollars);
  /** @param {number} instant @param {number} dollars */
  const toPoint = (instant, dollars) => [(instant - start) / (end - start), dollars / scale];
  /** @param {string} className @param {number} dollars */
  const renderLevel = (className, dollars) => renderLine(className, [toPoint(start, dollars), toPoint(end, dollars)]);
  const nextCap = budget.next_cap_dollars === budget.cap_dollars ? '' : `, next cap ${formatDollars(budget.next_cap_dollars)}`;
  const unconfirmed = budget.estimated_dollars > budget.spent_dollars / 10 ?
    `, ${formatDollars(budget.estimated_dollars)} unconfirmed` : '';
  return renderPanel('spend', `Spend in this window${unconfirmed}`,
    renderValue(`${formatDollars(budget.spent_dollars)} of ${formatDollars(budget.cap_dollars)}`, budget.is_cap_pending ? 'warning' : ''),
    renderNote(`forecast ${formatDollars(budget.forecast_dollars)} ` +
      `(${formatPercent(budget.forecast_dollars / budget.cap_dollars, 0)} of the cap)${nextCap}`),
    renderChart(timeline.filter((sample) => sample.time_ms >= start).map((sample) => toPoint(sample.time_ms, sample.spent_dollars)),
      renderLine('forecast', [toPoint(Date.parse(time), budget.spent_dollars), toPoint(end, budget.forecast_dollars)]),
      renderLevel('target', budget.target_dollars), renderLevel('cap', budget.cap_dollars)),
    renderAxis(formatTime(budget.window_start), formatTime(budget.window_end)));
}

/** @param {Cluster} cluster @param {Sample[]} timeline */
export function renderFigures(cluster, timeline) {
  const {audience} = cluster;
  return createElement('div', {id: 'figures'},
    renderPanel('stalls', 'Stalled',
      renderValue(formatPercent(audience.stall_ratio), audience.stall_ratio >= HIGH_STALL_RATIO ? 'critical' : ''),
      renderNote(`${formatNumber(audience.stalled_count)} viewers`), ...renderTrend(timeline, 'stall_ratio', formatPercent, 0.002)),
    renderPanel('bitrate', 'Mean bitrate', renderValue(formatBitrate(audience.mean_bitrate_kbps)),
      renderNote(`${formatPercent(audience.premium_share, 1)} on premium paths`),
      ...renderTrend(timeline, 'mean_bitrate_kbps', formatBitrate, 1)),
    renderPanel('viewers', 'Viewers', renderValue(formatNumber(audience.viewer_count), cluster.is_partial ? 'warning' : ''),
      renderNote(cluster.is_partial ? 'incomplete: an edge is silent' : `${formatNumber(cluster.waiting_count)} waiting to join`),
      ...renderTrend(timeline, 'viewer_count', formatNumber, 1)),
    renderPanel('move-rate', 'Moves', renderValue(`${formatNumber(cluster.moves_per_second)} /s`),
      renderNote('viewers changing PoP'), ...renderTrend(timeline, 'moves_per_second', formatNumber, 10)),
    renderSpend(cluster, timeline));
}
