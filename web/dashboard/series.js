// Fetches series of samples incrementally.

import {fetchJSON} from './api.js';

/** @import {Sample} from './types.js' */

/** The time between two samples of the history. */
export const HISTORY_INTERVAL_MS = 10_000;
/** A series is fetched whole this often, since a ledger fills its gaps from the other ledgers. */
const REFETCH_INTERVAL_MS = 60_000;
/** The newest samples, of which incomplete ones are fetched again each time. */
const RECHECKED_COUNT = 30;
/** A ledger that has fewer samples of its own in an interval of the history was down or paused. */
const MIN_OWN_COUNT = 8;

/** @type {Map<string, {fetchedAt: number, samples: Sample[]}>} */
const cache = new Map();

/** @param {Sample} sample */
const isComplete = (sample) => sample.viewer_count !== undefined && sample.spent_dollars !== undefined && !sample.is_partial;

/** @param {string} path @param {Record<string, string>} query */
async function fetchSamples(path, query = {}) {
  for (const [key, {fetchedAt}] of cache) {
    if (Date.now() - fetchedAt > REFETCH_INTERVAL_MS) {
      cache.delete(key);
    }
  }
  const key = JSON.stringify([path, query]);
  const cached = cache.get(key) ?? {fetchedAt: Date.now(), samples: []};
  // A ledger that was cut off replaces its newest samples within seconds of its return.
  const gapIndex = cached.samples.findIndex((sample, index) => index >= cached.samples.length - RECHECKED_COUNT && !isComplete(sample));
  const kept = gapIndex < 0 ? cached.samples : cached.samples.slice(0, gapIndex);
  /** @type {Sample[]} */
  const added = await fetchJSON(path, {...query, after_ms: String(kept.at(-1)?.time_ms ?? 0)});
  const samples = [...kept, ...added];
  cache.set(key, {...cached, samples});
  return samples;
}

/** @param {string} scope @param {string} name */
export const fetchHistory = (scope, name) => fetchSamples('v1/timeline/history', {scope, name});

/** Returns the whole service's history, with a sample for each second at its end. */
export async function fetchServiceSeries() {
  const [history, recent] = await Promise.all([fetchHistory('service', ''), fetchSamples('v1/timeline')]);
  return mergeSeries(history, recent);
}

/**
 * Prefers the samples of each second, which are this ledger's own. Where they have a gap, it takes the history, which the ledgers share.
 * @param {Sample[]} history
 * @param {Sample[]} recent
 */
export function mergeSeries(history, recent) {
  /** @param {Sample} sample */
  const getInterval = (sample) => Math.floor(sample.time_ms / HISTORY_INTERVAL_MS);
  /** @type {Map<number, Sample[]>} */
  const samplesByInterval = new Map();
  for (const sample of recent) {
    samplesByInterval.set(getInterval(sample), [...samplesByInterval.get(getInterval(sample)) ?? [], sample]);
  }
  for (const shared of history) {
    const own = samplesByInterval.get(getInterval(shared)) ?? [];
    const fillsAudience = shared.viewer_count !== undefined && own.every((sample) => sample.viewer_count === undefined);
    if (own.length < MIN_OWN_COUNT || fillsAudience || isComplete(shared) && !own.every(isComplete)) {
      samplesByInterval.set(getInterval(shared), [shared]);
    }
  }
  return [...samplesByInterval.values()].flat().sort((a, b) => a.time_ms - b.time_ms);
}

/** Returns the sample that describes timeMs, if there is one. @param {Sample[]} samples @param {number} timeMs */
export function findSample(samples, timeMs) {
  /** @param {Sample} sample */
  const measureDistance = (sample) => Math.abs(sample.time_ms - timeMs);
  return samples.filter((sample) => measureDistance(sample) <= HISTORY_INTERVAL_MS / 2).sort((a, b) => measureDistance(a) - measureDistance(b)).at(0);
}
