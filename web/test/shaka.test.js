// Tests the adapter for Shaka Player against a model of its networking engine.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {steerShaka} from '../player/shaka.js';
import {buildPlaylist, Environment, MANIFEST_URL} from './environment.js';

const PLAYLIST = buildPlaylist('https://edge.example/v1/steer?token=T') +
  '#EXT-X-STREAM-INF:BANDWIDTH=500000,PATHWAY-ID="charlie"\nhttps://charlie.example/s/T/live/media_0.m3u8\n';

/**
 * Returns an engine class that adds each request for a segment to sent, and never answers it.
 * @param {any[]} sent
 */
function createEngineClass(sent) {
  /** @type {Record<string, Function>} */
  const plugins = {
    https(/** @type {string} */ uri, /** @type {any} */ request) {
      return uri === MANIFEST_URL ? {promise: Promise.resolve({uri, data: new TextEncoder().encode(PLAYLIST)})} : {promise: new Promise(() => sent.push(request))};
    },
  };
  return class {
    static registerScheme = (/** @type {string} */ scheme, /** @type {Function} */ plugin) => (plugins[scheme] = plugin);
    /** @type {Function | undefined} */
    filter;

    configure() {}

    request(/** @type {number} */ type, /** @type {any} */ request) {
      const plugin = plugins[request.uris[0].split(':')[0]];
      return {promise: Promise.resolve().then(() => this.filter?.(request)).then(() => plugin(request.uris[0], request, type).promise), abort() {}};
    }
  };
}

test('a header that a filter has set for one PoP goes to no other', async (context) => {
  const page = new Environment(context);
  Object.assign(globalThis, {document: {baseURI: MANIFEST_URL}});
  /** @type {any[]} */
  const sent = [];
  const engine = new (createEngineClass(sent))();
  engine.filter = (/** @type {any} */ {headers, uris}) => (headers[new URL(uris[0]).host] = 'key');
  steerShaka({
    getConfiguration: () => ({abr: {restrictions: {maxBandwidth: Infinity}}}), getNetworkingEngine: () => engine, getAssetUri: () => MANIFEST_URL,
    getVariantTracks: () => [], getLoadMode: () => 0, getAdManager() {}, load() {}, configure() {}, addEventListener() {},
  }, page.video);
  await engine.request(0, {uris: [MANIFEST_URL], headers: {}}).promise;
  /** @type {any} */ (engine).request(1, {uris: ['https://alpha.example/s/T/live/init.mp4'], headers: {}}, {type: 0});
  for (const pathway of ['alpha', 'bravo', 'charlie']) {
    await page.advance(pathway === 'alpha' ? 0 : 1500);
    await page.answerPoll({'X-ADMITTED': true, 'PATHWAY-PRIORITY': [pathway]});
  }
  assert.deepEqual(sent.map(({headers}) => Object.keys(headers)), [['alpha.example'], ['bravo.example'], ['charlie.example']]);
});

for (const {source, expectedBandwidth} of [{source: MANIFEST_URL, expectedBandwidth: 1}, {source: {}, expectedBandwidth: 2_000_000}]) {
  test(`a second load of a session from a source of type ${typeof source} starts with a limit of ${expectedBandwidth} bit/s`, async (context) => {
    const page = new Environment(context);
    Object.assign(globalThis, {document: {baseURI: MANIFEST_URL}});
    const engine = new (createEngineClass([]))();
    const events = new EventTarget();
    let maxBandwidth = Infinity;
    /** @type {any} */
    const player = {
      getConfiguration: () => ({abr: {restrictions: {maxBandwidth: Infinity}}}), getNetworkingEngine: () => engine, getAssetUri: () => MANIFEST_URL,
      getVariantTracks: () => [], getLoadMode: () => 0, getAdManager() {}, addEventListener: events.addEventListener.bind(events),
      configure: (/** @type {string} */ _key, /** @type {number} */ value) => (maxBandwidth = value),
      load: () => ['unloading', 'loading'].forEach((type) => events.dispatchEvent(new Event(type))),
    };
    steerShaka(player, page.video, {ceilingKbps: 2000});
    await engine.request(0, {uris: [MANIFEST_URL], headers: {}}).promise;
    player.load(source);
    assert.equal(maxBandwidth, expectedBandwidth);
  });
}

for (const {description, isLive, position, expectedCount} of [
  {description: 'before the playlist of a live stream makes the player go to live', isLive: true, position: 60, expectedCount: 1},
  {description: 'inside that playlist keeps the position', isLive: true, position: 75, expectedCount: 0},
  {description: 'before any playback keeps the start position', isLive: true, position: 0, expectedCount: 0},
  {description: 'of a recording keeps the position', isLive: false, position: 60, expectedCount: 0},
]) {
  test(`a missing segment ${description}`, async (context) => {
    const page = new Environment(context);
    Object.assign(globalThis, {document: {baseURI: MANIFEST_URL}});
    const Engine = createEngineClass([]);
    /** @type {Record<string, string>} */
    const files = {'video.m3u8': '#EXTINF:2.0,\n1.ts\n'.repeat(15), 'text.m3u8': '#EXTINF:2.0,\n1.vtt\n'};
    Engine.registerScheme('https', (/** @type {string} */ uri) => {
      const text = files[uri.split('/')[3]];
      return {promise: text ? Promise.resolve({uri, data: new TextEncoder().encode(text)}) : Promise.reject({code: 1001, data: [uri, 404]})};
    });
    /** @type {any} */
    const engine = new Engine();
    const goToLive = context.mock.fn();
    steerShaka({
      getConfiguration: () => ({abr: {restrictions: {maxBandwidth: Infinity}}}), getNetworkingEngine: () => engine, getAssetUri: () => MANIFEST_URL,
      getVariantTracks: () => [], getLoadMode: () => 0, getAdManager() {}, load() {}, configure() {}, addEventListener() {},
      isLive: () => isLive, seekRange: () => ({start: 30, end: 100}), goToLive,
      getMediaElement: () => ({currentTime: position, played: {length: position > 0 ? 1 : 0}}),
    }, page.video);
    for (const name of Object.keys(files)) {
      await engine.request(0, {uris: [`https://alpha.example/${name}`], headers: {}}).promise;
    }
    await assert.rejects(engine.request(1, {uris: ['https://alpha.example/1.ts'], headers: {}}, {type: 1}).promise);
    assert.equal(goToLive.mock.callCount(), expectedCount);
  });
}

for (const {lowest, active, expectedBandwidth} of [
  {lowest: {language: 'en', channelsCount: 2}, active: {language: 'und', channelsCount: null}, expectedBandwidth: 500_000},
  {lowest: {language: 'en', channelsCount: 1}, active: {language: 'en', channelsCount: 2}, expectedBandwidth: 500_000},
  {lowest: {language: 'en', channelsCount: 2}, active: {language: 'en', channelsCount: 6}, expectedBandwidth: 1_000_000},
  {lowest: {language: 'fr', channelsCount: 2}, active: {language: 'en', channelsCount: 2}, expectedBandwidth: 1_000_000},
]) {
  test(`the lowest limit is ${expectedBandwidth} bit/s for the audio ${JSON.stringify([lowest, active])}`, async (context) => {
    const page = new Environment(context);
    Object.assign(globalThis, {document: {baseURI: MANIFEST_URL}});
    const engine = new (createEngineClass([]))();
    let maxBandwidth = Infinity;
    steerShaka({
      getConfiguration: () => ({abr: {enabled: true, restrictions: {maxBandwidth: Infinity}}}), getNetworkingEngine: () => engine,
      getAssetUri: () => MANIFEST_URL, getLoadMode: () => 0, getAdManager() {}, load() {}, addEventListener() {},
      getVariantTracks: () => [{...lowest, bandwidth: 500_000}, {...active, bandwidth: 1_000_000, active: true}],
      configure: (/** @type {string} */ _key, /** @type {number} */ value) => (maxBandwidth = value),
    }, page.video, {ceilingKbps: 500});
    await engine.request(0, {uris: [MANIFEST_URL], headers: {}}).promise;
    assert.equal(maxBandwidth, expectedBandwidth);
  });
}
