import assert from 'node:assert/strict';
import {test} from 'node:test';

import {mergeSeries} from '../dashboard/series.js';

/** @param {number} second @param {boolean} isKnown @returns {import('../dashboard/types.js').Sample} */
const buildSample = (second, isKnown) => ({time_ms: 1000 * second, ...isKnown ? {viewer_count: 100, spent_dollars: 1} : {is_partial: true}});

const recent = Array.from({length: 50}, (_, second) => buildSample(second, second < 14 || second >= 32));

test('the shared history fills the time in which this ledger was cut off', () => {
  const merged = mergeSeries([5, 15, 25, 35].map((second) => buildSample(second, true)), recent);
  assert.deepEqual(merged.filter((sample) => sample.viewer_count === undefined), []);
  assert.deepEqual(merged.slice(9, 14).map((sample) => sample.time_ms), [9000, 15000, 25000, 35000, 40000]);
});

test('a time that no ledger knows stays unknown', () => {
  const history = [buildSample(5, true), {...buildSample(15, true), is_partial: true}, buildSample(25, false)];
  assert.deepEqual(mergeSeries(history, recent), recent);
});
