// The adapter for hls.js.

import {isSteeringUrl, LOCAL_STEERING_REPLY} from './manifest.js';
import {reconfigureRouter, SessionRouter} from './router.js';

/** @typedef {import('hls.js').default} Hls */

const MANIFEST_CONTEXT_TYPES = ['manifest', 'level', 'audioTrack'];

/** The fragments that have been requested through the module. */
const routedFragments = new WeakSet();

const LEVEL_EXCLUSION_MS = 30_000;
/** @type {WeakMap<import('hls.js').Level, number>} The time until which the limit avoids a level whose playlist has failed. */
const excludedUntilByLevel = new WeakMap();

/**
 * Steers an hls.js instance. Call it before loadSource. A further call sets the options of the next source.
 * @param {Hls} hls
 * @param {HTMLMediaElement} video
 * @param {import('./types.js').Options} [options]
 */
export function steerHlsJs(hls, video, options = {}) {
  if (reconfigureRouter(hls, video, options)) {
    return;
  }
  let limitKbps = Infinity;
  const router = new SessionRouter(hls, video, options, {
    listBitrates: () => (hls.autoLevelEnabled ? listCompatibleLevels(hls, hls.levels[hls.loadLevel]).map((level) => level.bitrate / 1000) : []),
    applyLimit: (kbps) => (limitKbps = kbps),
  });
  // autoLevelCapping cannot hold a bitrate: levels are sorted by height first, and capLevelToPlayerSize overwrites it.
  for (const property of ['firstAutoLevel', 'nextAutoLevel']) {
    const prototype = Object.getPrototypeOf(hls);
    Object.defineProperty(hls, property, {
      get: () => limitLevel(hls, Reflect.get(prototype, property, hls), limitKbps),
      set(index) {
        Reflect.set(prototype, property, index, hls);
      },
    });
  }
  limitLevelsAfterErrors(hls, () => limitKbps);
  /** @type {any} */
  const config = hls.config;
  for (const option of ['loader', 'pLoader', 'fLoader']) {
    config[option] &&= wrapLoader(config[option], hls, router);
  }
  hls.on(getEvents(hls).FRAG_LOADED, (_event, {frag}) => {
    router.checkAttachment(frag.url, routedFragments.has(frag) ? '' : 'call steerHlsJs before loadSource, and replace no loader after it');
  });
  hls.on(getEvents(hls).DESTROYING, () => router.reset());
}

/** @param {Hls} hls */
const getEvents = (hls) => /** @type {typeof import('hls.js').default} */ (hls.constructor).Events;

/**
 * Returns the levels to which hls.js can switch from current.
 * @param {Hls} hls
 * @param {import('hls.js').Level | undefined} current
 */
const listCompatibleLevels = (hls, current) =>
  hls.levels.filter((level) => !current || (level.codecSet === current.codecSet && level.videoRange === current.videoRange));

/**
 * Returns index if its level is within limitKbps, or else the best lower index whose level is within it and not excluded, or
 * else that of the lowest bitrate. hls.js has rejected the higher indexes, and would stay on one after the limit rose.
 * @param {Hls} hls
 * @param {number} index
 * @param {number} limitKbps
 */
function limitLevel(hls, index, limitKbps) {
  const {levels} = hls;
  if (!levels[index] || levels[index].bitrate / 1000 <= limitKbps) {
    return index;
  }
  const candidates = listCompatibleLevels(hls, levels[index]).sort((first, second) => second.bitrate - first.bitrate);
  const best = candidates.find((level) => level.bitrate / 1000 <= limitKbps && levels.indexOf(level) < index &&
    performance.now() >= (excludedUntilByLevel.get(level) ?? 0));
  return levels.indexOf(best ?? candidates[candidates.length - 1]);
}

/**
 * Lowers maxAutoLevel to the limit while hls.js handles an error. It skips a missing segment only after each level up to
 * that has failed, and would wait without end for one that the limit never lets it try. The error of a level's playlist
 * excludes that level instead: it is fatal if hls.js has no other level to try.
 * @param {Hls} hls
 * @param {() => number} getLimitKbps
 */
function limitLevelsAfterErrors(hls, getLimitKbps) {
  const prototype = Object.getPrototypeOf(hls);
  const trigger = hls.trigger.bind(hls);
  let isHandlingError = false;
  Object.defineProperty(hls, 'maxAutoLevel', {
    get() {
      const index = Reflect.get(prototype, 'maxAutoLevel', hls);
      return isHandlingError ? limitLevel(hls, index, getLimitKbps()) : index;
    },
  });
  hls.trigger = (event, data) => {
    const wasHandlingError = isHandlingError;
    const isError = event === getEvents(hls).ERROR;
    const context = isError ? /** @type {any} */ (data).context : undefined;
    const failedLevel = context?.type === 'level' && hls.levels[context.level];
    if (failedLevel) {
      excludedUntilByLevel.set(failedLevel, performance.now() + LEVEL_EXCLUSION_MS);
    }
    isHandlingError = isError && !failedLevel;
    try {
      return trigger(event, data);
    } finally {
      isHandlingError = wasHandlingError;
    }
  };
}

/**
 * @param {Hls} hls
 * @param {any} context A loader context.
 * @param {boolean} isInterstitial
 * @returns {Pick<import('./types.js').PlayerRequest, 'type' | 'bitrateKbps' | 'durationMs'>}
 */
function describeRequest(hls, {type, frag, part, keyInfo}, isInterstitial) {
  if (!frag || keyInfo || frag.type === 'subtitle') {
    return {type: MANIFEST_CONTEXT_TYPES.includes(type) ? 'manifest' : 'other', bitrateKbps: 0, durationMs: 0};
  }
  if (frag.sn === 'initSegment' || isInterstitial) {
    return {type: 'init', bitrateKbps: 0, durationMs: 0};
  }
  const durationMs = 1000 * (part ?? frag).duration;
  if (frag.type === 'audio') {
    return {type: 'audio', bitrateKbps: 0, durationMs};
  }
  return {type: 'video', bitrateKbps: (hls.levels[frag.level]?.bitrate ?? 0) / 1000, durationMs};
}

/**
 * The getResponseHeader of hls.js's own loader returns only numbers.
 * @param {any} networkDetails An XMLHttpRequest or a Response.
 * @param {string} name
 */
const readHeader = (networkDetails, name) => networkDetails?.getResponseHeader?.(name) ?? networkDetails?.headers?.get?.(name);

/**
 * Returns a loader class that makes each attempt with a new InnerLoader.
 * @param {any} InnerLoader
 * @param {Hls} hls
 * @param {SessionRouter} router
 */
const wrapLoader = (InnerLoader, hls, router) => class {
  /** @type {any} */
  context = null;
  /** @type {any} */
  #callbacks;
  /** @type {import('./download.js').Download | undefined} */
  #download;
  #session = router.current;
  #hasDeliveredData = false;
  #config;
  #inner;
  #innerStats;

  /** @param {any} config */
  constructor(config) {
    this.#inner = new InnerLoader(config);
    this.#config = config;
    // hls.js keeps a reference to stats, which must follow the current attempt.
    this.#innerStats = this.#inner.stats;
    this.stats = {...this.#innerStats};
    for (const property of ['loaded', 'total', 'loading']) {
      Object.defineProperty(this.stats, property, {
        get: () => this.#innerStats[property],
        set: (value) => {
          this.#innerStats[property] = value;
        },
      });
    }
  }

  /** The players of interstitials inherit the loader. Their requests are steered only if they go to a pathway. */
  get #isInterstitial() {
    return this.#config !== hls.config;
  }

  /**
   * @param {any} context
   * @param {any} loaderConfig
   * @param {any} callbacks
   */
  load(context, loaderConfig, callbacks) {
    this.context = context;
    this.#callbacks = callbacks;
    this.stats.loading.start = performance.now();
    if (isSteeringUrl(context.url)) {
      Promise.resolve().then(() => this.#callbacks?.onSuccess({url: context.url, data: LOCAL_STEERING_REPLY}, this.stats, context, null));
      return;
    }
    if (context.type === 'manifest' && !this.#isInterstitial) {
      router.reset();
    }
    if (context.frag) {
      routedFragments.add(context.frag);
    }
    this.#session = router.findSession(context.url);
    this.#download = this.#session.startDownload({
      ...describeRequest(hls, context, this.#isInterstitial),
      url: context.url,
      isEncoderPaced: false,
      isPart: Boolean(context.part),
      isSubtitlePlaylist: context.type === 'subtitleTrack',
      send: (url) => this.#sendAttempt(url, loaderConfig),
      abandon: () => this.#abandon(),
      refuse: () => callbacks.onError({code: 403, text: 'the session has expired'}, context, null, this.stats),
    });
  }

  abort() {
    if (this.#download && !this.stats.loading.end) {
      this.#session.cancelDownload(this.#download);
      this.stats.aborted = true;
    }
    this.#callbacks?.onAbort?.(this.stats, this.context, null);
  }

  destroy() {
    this.#callbacks = undefined;
    if (this.#download) {
      this.#session.cancelDownload(this.#download);
    }
    this.#destroyInner();
  }

  getCacheAge() {
    return this.#inner?.getCacheAge?.() ?? null;
  }

  /** @param {string} name */
  getResponseHeader(name) {
    return this.#inner?.getResponseHeader?.(name) ?? null;
  }

  #destroyInner() {
    this.#inner?.destroy();
    this.#inner = undefined;
  }

  #abandon() {
    const {frag, part} = this.context;
    this.abort();
    if (this.#isInterstitial) {
      return;
    }
    // When the initialization segment of an abandoned rendition arrives, hls.js aborts the next fragment, even after it has parsed a chunk of that.
    frag.initSegment?.loader?.abort();
    // hls.js parses the parts of a fragment as it does the chunks of one response.
    if (this.#hasDeliveredData || part?.index > 0) {
      // A chunk that hls.js finishes parsing after the abort makes it wait forever for the rest. stopLoad discards that chunk.
      const position = hls.media?.currentTime || hls.startPosition;
      hls.stopLoad();
      hls.startLoad(position);
    } else if (frag.type === 'main') {
      hls.trigger(getEvents(hls).FRAG_LOAD_EMERGENCY_ABORTED, {frag, part, stats: this.stats});
    }
  }

  /**
   * @param {string} url
   * @param {any} loaderConfig
   * @returns {import('./types.js').Transfer}
   */
  #sendAttempt(url, loaderConfig) {
    const {context, stats} = this;
    const callbacks = this.#callbacks;
    const session = this.#session;
    const isInterstitial = this.#isInterstitial;
    const download = /** @type {import('./download.js').Download} */ (this.#download);
    this.#destroyInner();
    this.#inner = new InnerLoader(this.#config);
    this.#innerStats = this.#inner.stats;
    const transfer = {progress: this.#innerStats, hasDeliveredData: false, cancel: () => this.#destroyInner()};
    // The session retries the requests on a pathway, so it must see each failure.
    const loadPolicy = download.resource ? {...loaderConfig.loadPolicy, errorRetry: null, timeoutRetry: null} : loaderConfig.loadPolicy;
    /** @type {import('hls.js').LoaderCallbacks<any>} */
    const innerCallbacks = {
      onSuccess(response, _stats, _context, networkDetails) {
        if (!session.completeAttempt(download, (name) => readHeader(networkDetails, name), response.data)) {
          // abort takes a request with an end time for a finished one.
          stats.loading.end = 0;
          return;
        }
        if (typeof response.data === 'string') {
          router.readManifest(response.data, context.url, url, response.url || url);
        }
        if (context.type === 'manifest' && !isInterstitial) {
          router.selectManifest(context.url);
        }
        callbacks.onSuccess(response, stats, context, networkDetails);
      },
      onError(error, _context, networkDetails) {
        if (!session.failAttempt(download, error.code, (name) => readHeader(networkDetails, name))) {
          callbacks.onError(error, context, networkDetails, stats);
        }
      },
      onTimeout(_stats, _context, networkDetails) {
        if (!session.failAttempt(download, 0)) {
          callbacks.onTimeout(stats, context, networkDetails);
        }
      },
    };
    if (callbacks.onProgress) {
      innerCallbacks.onProgress = (_stats, _context, data, networkDetails) => {
        transfer.hasDeliveredData = this.#hasDeliveredData = true;
        callbacks.onProgress(stats, context, data, networkDetails);
      };
    }
    this.#inner.load({...context, url}, {...loaderConfig, loadPolicy}, innerCallbacks);
    return transfer;
  }
};
