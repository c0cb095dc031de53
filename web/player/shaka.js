// The adapter for Shaka Player.

import {mayBeMissing} from './download.js';
import {EncoderWait} from './encoder-wait.js';
import {isSteeringUrl, LOCAL_STEERING_REPLY, substituteVariables, sumSegmentSeconds} from './manifest.js';
import {reconfigureRouter, SessionRouter} from './router.js';

/** @typedef {import('./session.js').Session} Session */

// Values of shaka.net.NetworkingEngine.RequestType and shaka.util.Error. A bundled page has no global shaka.
const REQUEST_TYPES = {manifest: 0, segment: 1, key: 6, contentSteering: 8};
// INIT_SEGMENT and MEDIA_SEGMENT of AdvancedRequestType.
const SEGMENT_CONTEXT_TYPES = [0, 1];
const BAD_HTTP_STATUS_ERROR = {severity: 1, category: 1, code: 1001};
const OPERATION_ABORTED_ERROR = {severity: 2, category: 7, code: 7001};
// The HLS parser reads up to three segments of each new variant. A new token bucket pays for those and a first buffer only
// at the lowest.
const HLS_STARTUP_REQUEST_COUNT = 4;
const STEREO_CHANNEL_COUNT = 2;
const UNKNOWN_LANGUAGE = 'und';
const SCHEME = 'steer';
// SRC_EQUALS of shaka.Player.LoadMode.
const SRC_EQUALS_LOAD_MODE = 3;

/** @type {WeakMap<object, Function>} The scheme plugin of each steered request. */
const plugins = new WeakMap();
const steeredEngines = new WeakSet();

/**
 * Steers a Shaka Player, for HLS or DASH. Call it before load. A further call sets the options of the next load.
 * @param {any} player A shaka.Player.
 * @param {HTMLMediaElement} video
 * @param {import('./types.js').Options} [options]
 */
export function steerShaka(player, video, options = {}) {
  if (reconfigureRouter(player, video, options)) {
    return;
  }
  const {restrictions: {maxBandwidth: configuredBandwidth}, droppedFrames} = player.getConfiguration().abr;
  /** @type {{videoId: number, bandwidth: number}[]} The variants with the current audio. */
  let variants = [];
  let isAdaptive = true;
  let limitKbps = Infinity;
  /** The number of video requests until the player may leave the lowest variant. */
  let startupCount = 0;
  /** The duration of the longest media playlist of this load. */
  let windowSeconds = 0;
  const configureLimit = () =>
    player.configure('abr.restrictions.maxBandwidth', startupCount > 0 ? 1 : Math.min(Math.round(1000 * limitKbps), configuredBandwidth));
  const router = new SessionRouter(player, video, options, {
    listBitrates: () => (isAdaptive ? variants.map(({bandwidth}) => bandwidth / 1000) : []),
    applyLimit(kbps) {
      limitKbps = kbps;
      configureLimit();
    },
  });
  // Shaka Player disables a variant that drops frames. Without its lowest one, it would play above the ceiling.
  player.addEventListener('adaptation', (/** @type {any} */ {newTrack}) => {
    const canDisable = droppedFrames && listVariants(player).some(({bandwidth}) => bandwidth < newTrack.bandwidth);
    if (canDisable !== player.getConfiguration().abr.droppedFrames) {
      player.configure('abr.droppedFrames', canDisable);
    }
  });
  player.addEventListener('unloading', () => {
    variants = [];
    startupCount = 0;
    windowSeconds = 0;
    router.deselectSession();
  });
  const selectLoadedManifest = () => player.getAssetUri() && router.selectManifest(resolveUrl(player.getAssetUri()));
  // A load of a URL parses the manifest, also that of a known session. One of a PreloadManager does not.
  let isLoadingUrl = false;
  const load = player.load.bind(player);
  player.load = (/** @type {any[]} */ ...values) => {
    isLoadingUrl = typeof values[0] === 'string';
    return load(...values);
  };
  player.addEventListener('loading', () => {
    const previous = router.current;
    selectLoadedManifest();
    // A load chooses its first variant by a copy of the configuration, which it makes before it reads the manifest.
    startupCount = (isLoadingUrl || router.current === previous) && /\.m3u8?($|\?)/i.test(player.getAssetUri()) ? HLS_STARTUP_REQUEST_COUNT : 0;
    configureLimit();
  });
  player.addEventListener('loaded', configureLimit);
  const checkLoadMode = () =>
    player.getLoadMode() === SRC_EQUALS_LOAD_MODE && router.checkAttachment(player.getAssetUri() ?? '', 'the browser plays it without Media Source Extensions');
  player.addEventListener('loaded', checkLoadMode);
  checkLoadMode();

  /** @type {EngineListener} */
  const listener = {
    onManifest(text) {
      windowSeconds = Math.max(windowSeconds, sumSegmentSeconds(text));
      selectLoadedManifest();
    },
    // After an outage that outlasts the live window of HLS, Shaka Player adds the gap to that window, and goes on requesting the
    // expired segments at its start.
    onMissingSegment() {
      const element = player.getMediaElement();
      if (windowSeconds > 0 && element?.played.length > 0 && player.isLive() && player.seekRange().end - element.currentTime > windowSeconds) {
        player.goToLive();
      }
    },
  };
  steerEngine(player, router, listener, (session, type, request, context) => {
    if (context?.stream && !context.isPreload) {
      router.selectSession(session);
    }
    if (startupCount > 0 && context?.segment && context.stream?.type === 'video' && --startupCount === 0) {
      Promise.resolve().then(configureLimit);
    }
    isAdaptive = player.getConfiguration().abr.enabled;
    variants = listVariants(player);
    return describeRequest(type, request, context, session === router.current ? variants : []);
  });
  const adManager = player.getAdManager();
  adManager?.addEventListener('ad-cue-points-changed', () => {
    steerEngine(adManager.getInterstitialPlayer(), router, {}, (_session, type, request, context) =>
      describeRequest(type, request, {type: context?.type}, []));
  });
}

/** @param {string} url */
const resolveUrl = (url) => new URL(url, document.baseURI).href;

/**
 * @typedef {object} EngineListener
 * @property {(text: string) => void} [onManifest] Called after the router has read a manifest.
 * @property {() => void} [onMissingSegment] Called after an attempt has not found a segment.
 */

/**
 * Hands the requests of player to the sessions of router, unless it does so already.
 * @param {any} player
 * @param {SessionRouter} router
 * @param {EngineListener} listener
 * @param {(session: Session, type: number, request: any, context: any) => Description} describe
 */
function steerEngine(player, router, {onManifest, onMissingSegment}, describe) {
  const engine = player.getNetworkingEngine();
  if (steeredEngines.has(engine)) {
    return;
  }
  steeredEngines.add(engine);
  const sendRequest = engine.request.bind(engine);
  engine.constructor.registerScheme(SCHEME, (/** @type {any[]} */ ...values) => plugins.get(values[1])?.(...values));
  engine.request = (/** @type {number} */ type, /** @type {any} */ request, /** @type {any} */ context) => {
    if (!Object.values(REQUEST_TYPES).includes(type)) {
      return sendRequest(type, request, context);
    }
    const playerUrl = resolveUrl(request.uris[0]);
    const session = router.findSession(playerUrl);
    if (type === REQUEST_TYPES.segment) {
      router.checkAttachment(playerUrl);
    }
    const unfiltered = {...request, headers: {...request.headers}};
    const firstUrl = session.routeUrl(playerUrl);
    let requestUrl = firstUrl;

    /** @type {(target: any, url: string, plugin: Function) => any} */
    const sendToPlugin = (target, url, plugin) => {
      plugins.set(target, plugin);
      // The engine selects the plugin at once, and runs the request filters later. Those see the real URIs, and the
      // page's other players keep the plugins of http and https.
      target.uris = [url.replace(/^[^:]*/, SCHEME)];
      const operation = sendRequest(type, target, context);
      target.uris = [url, ...unfiltered.uris.slice(1)];
      return operation;
    };

    /** @type {PluginContext['filterRequest']} */
    const filterRequest = (url) => new Promise((resolve, reject) => {
      requestUrl = url;
      if (url === firstUrl) {
        resolve(request);
        return;
      }
      // The filters may add the credentials of a host. Only a request runs them, so this one ends before it is sent.
      sendToPlugin({...unfiltered, headers: {...unfiltered.headers}}, url, (/** @type {string} */ _uri, /** @type {any} */ filtered) => {
        resolve(filtered);
        return {promise: Promise.reject({...OPERATION_ABORTED_ERROR, data: []}), abort: async () => {}};
      }).promise.catch(reject);
    });

    const description = {...describe(session, type, request, context), url: playerUrl};
    const {networking} = player.getConfiguration();
    const plugin = createPlugin({session, Engine: engine.constructor, networking, description, filterRequest, onMissingSegment});
    const operation = sendToPlugin(request, firstUrl, plugin);
    if (type === REQUEST_TYPES.manifest) {
      // This precedes the parser's own handler. A response filter would be lost to clearAllResponseFilters.
      operation.promise.then((/** @type {any} */ response) => {
        const text = new TextDecoder().decode(response.data);
        router.readManifest(text, playerUrl, requestUrl, response.uri);
        onManifest?.(text);
        // Shaka Player replaces no variable in EXT-X-CONTENT-STEERING, or in the URIs of pathways.
        if (text.includes('#EXT-X-CONTENT-STEERING') && text.includes('#EXT-X-DEFINE')) {
          response.data = new TextEncoder().encode(substituteVariables(text, response.uri)).buffer;
        }
      }, () => {});
    }
    return operation;
  };
}

/**
 * Returns the variants among which player adapts.
 * @param {any} player
 */
function listVariants(player) {
  /** @type {any[]} */
  const tracks = player.getVariantTracks();
  const active = tracks.find((track) => track.active);
  return tracks.filter((track) => !active || mayShareAudio(track, active));
}

/**
 * Reports whether Shaka Player may adapt between two variants. It learns the language and the channels of multiplexed audio only
 * for a variant whose segments it has parsed, and it adapts between mono and stereo.
 * @param {{language: string, channelsCount: number | null}} first
 * @param {{language: string, channelsCount: number | null}} second
 */
function mayShareAudio(first, second) {
  const [firstCount, secondCount] = [first.channelsCount, second.channelsCount];
  const mayShareChannels = !firstCount || !secondCount || firstCount === secondCount || Math.max(firstCount, secondCount) <= STEREO_CHANNEL_COUNT;
  return mayShareChannels && (first.language === second.language || [first.language, second.language].includes(UNKNOWN_LANGUAGE));
}

/**
 * @typedef {Pick<import('./types.js').PlayerRequest, 'type' | 'bitrateKbps' | 'durationMs' | 'isEncoderPaced' | 'isPart' | 'availableAt'>} Description
 *
 * @typedef {object} PluginContext
 * @property {Session} session
 * @property {any} Engine The class shaka.net.NetworkingEngine.
 * @property {object} networking The player's networking configuration.
 * @property {Description & {url: string}} description
 * @property {(url: string) => Promise<any>} filterRequest Returns the request for url, after the page's filters.
 * @property {EngineListener['onMissingSegment']} onMissingSegment
 */

/**
 * @param {number} type
 * @param {any} request
 * @param {any} context
 * @param {{videoId: number, bandwidth: number}[]} variants
 * @returns {Description}
 */
function describeRequest(type, request, context, variants) {
  const mediaType = context?.stream?.type;
  // A manifest parser requests segments without their stream, to read codecs or times.
  const isMedia = type === REQUEST_TYPES.segment && (mediaType ? ['video', 'audio'].includes(mediaType) : SEGMENT_CONTEXT_TYPES.includes(context?.type));
  if (!isMedia) {
    return {type: type === REQUEST_TYPES.manifest ? 'manifest' : 'other', bitrateKbps: 0, durationMs: 0, isEncoderPaced: false};
  }
  const {segment, stream} = context;
  if (!segment || !stream) {
    return {type: 'init', bitrateKbps: 0, durationMs: 0, isEncoderPaced: false};
  }
  const bandwidths = variants.filter(({videoId}) => videoId === stream.id).map(({bandwidth}) => bandwidth);
  const durationMs = 1000 * (segment.getEndTime() - segment.getStartTime());
  return {
    type: mediaType,
    bitrateKbps: bandwidths.length > 0 ? Math.min(...bandwidths) / 1000 : 0,
    durationMs,
    isEncoderPaced: Boolean(request.streamDataCallback),
    isPart: segment.isPartial(),
    availableAt: segment.isPartial() && segment.isPreload() ? performance.now() + durationMs : undefined,
  };
}

/**
 * Returns a scheme plugin for one request. It makes each attempt through an engine of its own, which has no filters
 * and uses whichever plugin the page has for the URL.
 * @param {PluginContext} context
 * @returns {(uri: string, request: any, type: number, onProgress: Function, onHeaders: Function) => object}
 */
const createPlugin = ({session, Engine, networking, description, filterRequest, onMissingSegment}) => (uri, request, type, onProgress, onHeaders) => {
  if (isSteeringUrl(uri)) {
    const data = new TextEncoder().encode(JSON.stringify(LOCAL_STEERING_REPLY));
    return {promise: Promise.resolve({uri, originalUri: uri, originalRequest: request, status: 200, headers: {}, data}), abort: async () => {}};
  }
  /** @type {(response: object) => void} */
  let resolveRequest;
  /** @type {(error: object) => void} */
  let rejectRequest;
  const promise = new Promise((resolve, reject) => {
    resolveRequest = resolve;
    rejectRequest = reject;
  });
  const abortRequest = async () => {
    session.cancelDownload(download);
    rejectRequest({...OPERATION_ABORTED_ERROR, data: []});
  };

  /** @param {string} url @param {number} commonWaitMs */
  function sendAttempt(url, commonWaitMs) {
    const progress = {loaded: 0, total: 0};
    const encoderWait = new EncoderWait(commonWaitMs);
    let isActive = true;
    const engine = new Engine(
      (/** @type {number} */ elapsedMs, /** @type {number} */ byteCount) =>
        isActive && onProgress(encoderWait.subtractFrom(elapsedMs), byteCount, Math.max(progress.total - progress.loaded, 0)),
      (/** @type {Record<string, string>} */ headers) => {
        progress.total = Number(headers['content-length'] ?? 0);
        onHeaders(headers);
      },
    );
    engine.configure(networking);
    /** @type {any} */
    let operation;
    const sendFiltered = (/** @type {any} */ filtered) => (operation = engine.request(type, {
      ...filtered,
      uris: filtered.uris.slice(0, 1),
      retryParameters: {...filtered.retryParameters, maxAttempts: 1},
      async streamDataCallback(/** @type {Uint8Array} */ chunk) {
        progress.loaded += chunk.byteLength;
        if (isActive && request.streamDataCallback) {
          encoderWait.recordRead(chunk);
          transfer.hasDeliveredData = true;
          await request.streamDataCallback(chunk);
        }
      },
    }));
    const transfer = {
      progress,
      hasDeliveredData: false,
      cancel() {
        isActive = false;
        operation?.abort();
      },
    };
    filterRequest(url).then((filtered) => isActive && sendFiltered(filtered).promise).then((/** @type {any} */ response) => {
      if (isActive) {
        progress.loaded = response.data.byteLength;
        if (session.completeAttempt(download, (name) => response.headers?.[name], request.method === 'GET' ? response.data : undefined)) {
          resolveRequest({...response, originalRequest: request});
        }
      }
    }, (/** @type {any} */ error) => {
      const status = error.code === BAD_HTTP_STATUS_ERROR.code ? error.data[1] : 0;
      if (isActive && mayBeMissing(status) && download.isMedia) {
        onMissingSegment?.();
      }
      if (isActive && !session.failAttempt(download, status, (name) => error.data[3]?.[name])) {
        // The player's engine retries a recoverable error without this plugin, so a steered request's stays critical.
        rejectRequest(download.resource ? error : Object.assign(error, {severity: BAD_HTTP_STATUS_ERROR.severity}));
      }
    }).catch(rejectRequest);
    return transfer;
  }

  /** @type {import('./download.js').Download} */
  const download = session.startDownload({
    ...description,
    send: sendAttempt,
    abandon: abortRequest,
    refuse: () => rejectRequest({...BAD_HTTP_STATUS_ERROR, data: [uri, 403, '', {}, type]}),
  });
  return {promise, abort: abortRequest};
};
