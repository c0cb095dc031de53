// Variations of the test page. Each may change the browser, and may return options for the player.

/**
 * Gives the second rung the largest picture and half the frame rate, as 1080p25 has beside 720p50.
 * @param {string} playlist
 */
const reorderLadder = (playlist) =>
  playlist.replace(/RESOLUTION=(\w+)/g, (attribute, size) => (size === '128x72' ? 'RESOLUTION=320x180,FRAME-RATE=25' : `${attribute},FRAME-RATE=50`));

/** Returns options under which hls.js does not sort its levels by bitrate. */
function buildUnorderedLadder() {
  /** @this {any} */
  function PlaylistLoader(/** @type {any} */ config) {
    const loader = new /** @type {any} */ (window).Hls.DefaultConfig.loader(config);
    const load = loader.load.bind(loader);
    loader.load = (/** @type {any} */ context, /** @type {any} */ loaderConfig, /** @type {any} */ callbacks) => load(context, loaderConfig, {
      ...callbacks,
      onSuccess: (/** @type {any} */ response, /** @type {any[]} */ ...rest) =>
        callbacks.onSuccess({...response, data: reorderLadder(response.data)}, ...rest),
    });
    return loader;
  }
  return {pLoader: PlaylistLoader};
}

/** Sends the steering requests of the first 3 s to a path that the edge does not have. */
function failFirstSteeringRequests() {
  let firstRequestAt = Infinity;
  const redirectUrl = (/** @type {any} */ url) => {
    if (!String(url).includes('/v1/steer?')) {
      return url;
    }
    firstRequestAt = Math.min(firstRequestAt, performance.now());
    return performance.now() < firstRequestAt + 3000 ? String(url).replace('/v1/steer?', '/v1/missing?') : url;
  };
  const {fetch} = window;
  const {open} = XMLHttpRequest.prototype;
  window.fetch = (url, options) => fetch(redirectUrl(url), options);
  XMLHttpRequest.prototype.open = function (/** @type {string} */ method, /** @type {any} */ url) {
    open.call(this, method, redirectUrl(url), true);
  };
}

/** Delays the session API's answer until a call of window.startPlayback, which exists once that answer has arrived. */
function delayStart() {
  const {fetch} = window;
  window.fetch = async (url, options) => {
    const response = await fetch(url, options);
    if (url === '/playback' && response.ok) {
      await new Promise((startPlayback) => Object.assign(window, {startPlayback}));
    }
    return response;
  };
}

/** Deletes the commonest library functions that Chromium 68 lacks. */
function removeNewerLibrary() {
  /** @type {[any, string[]][]} */
  const additions = [
    [Array.prototype, ['at', 'findLast', 'findLastIndex', 'flat', 'flatMap', 'toSorted']],
    [String.prototype, ['at', 'matchAll', 'replaceAll']],
    [Object, ['fromEntries', 'hasOwn']],
    [Promise, ['allSettled', 'any', 'withResolvers']],
    [window, ['queueMicrotask', 'structuredClone']],
  ];
  additions.forEach(([owner, names]) => names.forEach((name) => delete owner[name]));
}

/** Breaks off the first large segment, and makes hls.js's parser answer for its first part just after that failure. */
function breakSegmentDuringParsing() {
  // hls.js parses chunks of at least 128 KiB.
  const CHUNK_BYTES = 200_000;
  const ERROR_DELAY_MS = 100;
  /** @type {(() => void)[] | undefined} */
  let heldReplies;
  const {addEventListener} = Worker.prototype;
  Worker.prototype.addEventListener = function (/** @type {string} */ type, /** @type {any} */ listener) {
    addEventListener.call(this, type, (event) => (heldReplies ? heldReplies.push(() => listener(event)) : listener(event)));
  };
  const {fetch} = window;
  window.fetch = async (...parameters) => {
    const response = await fetch(...parameters);
    const body = new Uint8Array(await response.clone().arrayBuffer());
    if (body.length <= CHUNK_BYTES || window.fetch === fetch) {
      return response;
    }
    window.fetch = fetch;
    heldReplies = [];
    return new Response(new ReadableStream({
      start(controller) {
        controller.enqueue(body.slice(0, CHUNK_BYTES));
        setTimeout(() => {
          setTimeout(() => {
            Object.assign(window, {delayedReplyCount: heldReplies?.length});
            heldReplies?.forEach((deliver) => deliver());
            heldReplies = undefined;
          }, 0);
          controller.error(new TypeError('network error'));
        }, ERROR_DELAY_MS);
      },
    }), response);
  };
  return {progressive: true};
}

/** Delays a higher rendition's initialization segment until hls.js is parsing the first chunk of a lowest segment. */
function delayInitialization() {
  // hls.js parses chunks of at least 128 KiB.
  const CHUNK_BYTES = 140_000;
  const MAX_DELAY_MS = 300;
  /** @type {(() => void) | undefined} */
  let releaseInitialization;
  const {fetch} = window;
  window.fetch = async (...parameters) => {
    const {url = ''} = /** @type {Request} */ (parameters[0]);
    if (/init-[12]/.test(url)) {
      const released = new Promise((resolve) => setTimeout((releaseInitialization = () => resolve(undefined)), MAX_DELAY_MS));
      const response = await fetch(...parameters);
      const body = await response.arrayBuffer();
      await released;
      return new Response(body, response);
    }
    const release = url.includes('segment-0-') && releaseInitialization;
    const response = await fetch(...parameters);
    if (!release) {
      return response;
    }
    releaseInitialization = undefined;
    const body = new Uint8Array(await response.arrayBuffer());
    return new Response(new ReadableStream({
      start(controller) {
        controller.enqueue(body.slice(0, CHUNK_BYTES));
        release();
        setTimeout(() => {
          controller.enqueue(body.slice(CHUNK_BYTES));
          controller.close();
        }, MAX_DELAY_MS);
      },
    }), response);
  };
  return {progressive: true};
}

/** @type {Record<string, (() => object | void) | undefined>} */
export const variations = {
  'progressive': () => ({progressive: true}),
  'broken segment': breakSegmentDuringParsing,
  'late initialization': delayInitialization,
  'capped to player size': () => ({capLevelToPlayerSize: true}),
  'unordered ladder': buildUnorderedLadder,
  'credentials': () => ({xhrSetup: (/** @type {XMLHttpRequest} */ xhr) => void (xhr.withCredentials = true)}),
  'failed first steering request': failFirstSteeringRequests,
  'late start': delayStart,
  'old library': removeNewerLibrary,
  'Shaka without CMSD': () => ({cmsd: {enabled: false}}),
  'Shaka with CMSD': () => ({abr: {switchInterval: 0.5}}),
  'dash.js with CMSD': () => ({streaming: {abr: {rules: {switchHistoryRule: {active: false}}}}}),
  'dash.js without CMSD': () => ({streaming: {cmsd: {enabled: false}}}),
  'fast switch': () => ({streaming: {buffer: {fastSwitchEnabled: true}}}),
  'no WebSocket': () => void Reflect.deleteProperty(window, 'WebSocket'),
};
