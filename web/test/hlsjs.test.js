// Tests the adapter for hls.js against a model of its loader.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {steerHlsJs} from '../player/hlsjs.js';
import {BITRATES_KBPS, buildPlaylist, Environment, MANIFEST_URL} from './environment.js';

/** It answers the request for the multivariant playlist, and no other. */
class Loader {
  stats = {loaded: 0, total: 0, loading: {start: 0, end: 0}};

  load(/** @type {any} */ {url}, /** @type {any} */ _config, /** @type {any} */ callbacks) {
    if (url === MANIFEST_URL) {
      callbacks.onSuccess({url, data: buildPlaylist('https://edge.example/v1/steer?token=T')});
    }
  }

  destroy() {}
}

class Hls {
  static Events = {FRAG_LOAD_EMERGENCY_ABORTED: 'emergency abort'};
  config = {loader: Loader};
  levels = BITRATES_KBPS.map((kbps) => ({bitrate: 1000 * kbps}));
  autoLevelEnabled = true;
  /** @type {string[]} */
  calls = [];
  trigger = (/** @type {string} */ event) => this.calls.push(event);
  stopLoad = () => this.calls.push('stopLoad');
  startLoad = () => this.calls.push('startLoad');

  on() {}
}

for (const {index, expectedCalls} of [{index: 0, expectedCalls: ['emergency abort']}, {index: 1, expectedCalls: ['stopLoad', 'startLoad']}]) {
  test(`the abandonment of part ${index} of a fragment leads to ${expectedCalls.join(' and ')}`, async (context) => {
    const page = new Environment(context);
    /** @type {any} */
    const hls = new Hls();
    steerHlsJs(hls, page.video);
    const startRequest = (/** @type {object} */ request) => new hls.config.loader(hls.config).load(request, {}, {onSuccess() {}});
    startRequest({type: 'manifest', url: MANIFEST_URL});
    await page.advance(0);
    startRequest({url: 'https://alpha.example/s/T/live/part.m4s', frag: {type: 'main', sn: 1, level: 2}, part: {index, duration: 1}});
    await page.advance(0);
    await page.answerPoll({'X-ADMITTED': true, 'X-GRANT': [{kbps: 500, bucket_kbps: 500, until_ms: 60_000}]});
    assert.deepEqual(hls.calls, expectedCalls);
  });
}
