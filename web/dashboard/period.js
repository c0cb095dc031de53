// The range of time that the charts show, and the controls that select it.

import {createElement, getElement, updateChildren} from './dom.js';
import {formatDate, formatDuration, formatTime} from './format.js';
import {buildHash, SPANS_MINUTES} from './route.js';
import {HISTORY_INTERVAL_MS} from './series.js';

/** @import {Cluster, Incident, Period, Route, Sample} from './types.js' */

const MINUTE_MS = 60_000;

/**
 * Returns a period that ends now, or has the selected moment in its middle. It starts no earlier than samples do.
 * @param {Route} route
 * @param {Cluster} cluster
 * @param {Sample[]} samples
 * @param {Incident[]} incidents
 * @returns {Period}
 */
export function buildPeriod({atMs, spanMinutes}, cluster, samples, incidents) {
  const spanMs = spanMinutes * MINUTE_MS;
  const endMs = Math.min(Date.parse(cluster.time), (atMs ?? Infinity) + spanMs / 2);
  const firstMs = Math.min(samples[0]?.time_ms ?? Infinity, atMs ?? Infinity, endMs - MINUTE_MS);
  return {startMs: Math.max(endMs - spanMs, firstMs), endMs, atMs, incidents};
}

/** @param {Route} route @param {Cluster} cluster @param {Sample[]} samples @param {boolean} isStale */
export function updateTimeControls({atMs, spanMinutes}, cluster, samples, isStale) {
  const nowMs = Date.parse(cluster.time);
  const isLive = atMs === undefined && !isStale;
  const label = isLive ? 'Live' : `${atMs === undefined ? 'Stale' : 'Not live'}: ${formatDate(atMs ?? nowMs)} ${formatTime(atMs ?? nowMs)} UTC`;
  const slider = /** @type {HTMLInputElement} */ (getElement('moment'));
  if (!slider.matches(':active')) {
    slider.step = String(HISTORY_INTERVAL_MS);
    slider.min = String(Math.floor((samples[0]?.time_ms ?? nowMs) / HISTORY_INTERVAL_MS) * HISTORY_INTERVAL_MS);
    slider.max = String(Math.floor(nowMs / HISTORY_INTERVAL_MS) * HISTORY_INTERVAL_MS);
    slider.value = String(atMs ?? slider.max);
    slider.ariaValueText = label;
  }
  updateChildren(getElement('selected-time'), [
    createElement('b', {class: isLive ? '' : 'warning'}, label),
    ...atMs === undefined ? [] : [createElement('a', {href: buildHash({atMs: undefined})}, 'Back to live')],
  ]);
  updateChildren(getElement('spans'), SPANS_MINUTES.map((minutes) => createElement('a',
    {href: buildHash({spanMinutes: minutes}), 'aria-current': String(minutes === spanMinutes)}, formatDuration(minutes * MINUTE_MS))));
  getElement('time').hidden = false;
}
