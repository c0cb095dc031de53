// Tests the module's repayment of failed segments through its dash.js adapter, with no browser.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {steerDashJs} from '../player.js';

const CEILING_KBPS = 2000;
const LOWEST_KBPS = 500;
const SEGMENT_URL = 'https://cdn.example/segment.m4s';
const STEERING_URL = 'https://edge.example/v1/steer?state=1';

// No timer fires, so the schedule never lowers the ceiling.
Object.assign(globalThis, {window: {setTimeout: () => 0}, document: {baseURI: 'https://page.example/'}});

/** A dash.js MediaPlayer whose requests the test makes. */
class FakePlayer {
  ceilingKbps = Infinity;
  /** @type {(request: any) => any} */
  #interceptRequest = () => {};
  /** @type {(response: any) => any} */
  #interceptResponse = () => {};

  /** @param {any} settings */
  updateSettings(settings) {
    this.ceilingKbps = settings.streaming.abr.maxBitrate.video;
  }

  /** @param {(request: any) => any} interceptor */
  addRequestInterceptor(interceptor) {
    this.#interceptRequest = interceptor;
  }

  /** @param {(response: any) => any} interceptor */
  addResponseInterceptor(interceptor) {
    this.#interceptResponse = interceptor;
  }

  on() {}

  /**
   * Requests a segment of bitrateKbps, which ends with status after byteCount bytes. Status 0 is a network error.
   * @param {{bitrateKbps: number, byteCount: number, status: number, url?: string}} segment
   */
  async loadSegment({bitrateKbps, byteCount, status, url = SEGMENT_URL}) {
    const segment = {mediaType: 'video', type: 'MediaSegment', bandwidth: 1000 * bitrateKbps, bytesLoaded: byteCount};
    const request = await this.#interceptRequest({url, customData: {request: segment}});
    await this.#interceptResponse({request, status, data: {byteLength: byteCount}});
  }

  /** Returns the steering request, with the module's report. */
  sendReport() {
    return this.#interceptRequest({url: STEERING_URL});
  }

  /**
   * Answers the steering request. A ceilingKbps of 0 is a manifest with no ceiling.
   * @param {any} request
   */
  answerReport(request, ceilingKbps = CEILING_KBPS, isCharged = true) {
    const data = {
      'TTL': 2,
      'PATHWAY-PRIORITY': ['alpha'],
      'X-CEILING-KBPS': ceilingKbps || undefined,
      'X-CEILING-STEPS-KBPS': [LOWEST_KBPS, 1000, CEILING_KBPS],
      'X-CEILING-HOLD-MS': 10000,
      'X-ERRORS-CHARGED': isCharged || undefined,
    };
    return this.#interceptResponse({request, status: 200, data});
  }
}

/** Returns a steered player whose last segment, of bitrateKbps, has failed after 600,000 bytes. */
async function startPlayerWithFailure(bitrateKbps = CEILING_KBPS) {
  const player = new FakePlayer();
  steerDashJs(/** @type {any} */ (player), /** @type {any} */ ({addEventListener() {}, buffered: [], currentTime: 0}));
  await player.answerReport(await player.sendReport());
  await player.loadSegment({bitrateKbps, byteCount: 600_000, status: 0});
  assert.equal(player.ceilingKbps, CEILING_KBPS, 'ceiling before the next report');
  return player;
}

test('a failure limits the player to the lowest rung from its report until the reply', async () => {
  const player = await startPlayerWithFailure();
  const request = await player.sendReport();
  assert.match(decodeURIComponent(request.url), /ec=\("request"\)/);
  assert.equal(player.ceilingKbps, LOWEST_KBPS);
  await player.answerReport(request);
  assert.equal(player.ceilingKbps, CEILING_KBPS);
});

test('a reply with no ceiling charges no failure', async () => {
  const player = await startPlayerWithFailure();
  await player.answerReport(await player.sendReport(), 0);
  assert.equal(player.ceilingKbps, LOWEST_KBPS);
});

test('a shed or rate-limited reply repeats the ceiling and charges no failure', async () => {
  const player = await startPlayerWithFailure();
  await player.answerReport(await player.sendReport(), CEILING_KBPS, false);
  assert.equal(player.ceilingKbps, LOWEST_KBPS);
  await player.answerReport(await player.sendReport());
  assert.equal(player.ceilingKbps, LOWEST_KBPS, 'ceiling after a later reply');
});

test('the failure of a lost report is repaid by segments below the ceiling, not by a later reply', async () => {
  const player = await startPlayerWithFailure();
  await player.sendReport();
  await player.answerReport(await player.sendReport());
  // Each segment is a quarter of one at the ceiling, so it saves 150,000 bytes.
  for (const owedBytes of [600_000, 450_000, 300_000, 150_000]) {
    assert.equal(player.ceilingKbps, LOWEST_KBPS, `ceiling with ${owedBytes} bytes owed`);
    await player.loadSegment({bitrateKbps: LOWEST_KBPS, byteCount: 50_000, status: 200});
  }
  assert.equal(player.ceilingKbps, CEILING_KBPS);
});

test('a reply charges only the failures that its report counted', async () => {
  const player = await startPlayerWithFailure();
  await player.sendReport();
  await player.loadSegment({bitrateKbps: 1000, byteCount: 50_000, status: 0});
  await player.answerReport(await player.sendReport());
  assert.equal(player.ceilingKbps, LOWEST_KBPS);
});

test('a failure on the previous path is in no report, so no reply charges it', async () => {
  const player = await startPlayerWithFailure();
  await player.loadSegment({bitrateKbps: CEILING_KBPS, byteCount: 400_000, status: 200, url: 'https://other.example/segment.m4s'});
  await player.answerReport(await player.sendReport());
  assert.equal(player.ceilingKbps, LOWEST_KBPS);
});

test('a failure on the new path does not charge one on the previous path', async () => {
  const player = await startPlayerWithFailure();
  await player.loadSegment({bitrateKbps: LOWEST_KBPS, byteCount: 0, status: 503, url: 'https://other.example/segment.m4s'});
  await player.answerReport(await player.sendReport());
  assert.equal(player.ceilingKbps, LOWEST_KBPS);
});

test('a failure at the lowest rung is not owed', async () => {
  const player = await startPlayerWithFailure(LOWEST_KBPS);
  await player.sendReport();
  assert.equal(player.ceilingKbps, CEILING_KBPS);
});
