// The adapter for Shaka Player.

import {EncoderWait} from './encoder-wait.js';
import {isSteeringUrl, LOCAL_STEERING_REPLY} from './manifest.js';
import {Session} from './session.js';

// Values of shaka.net.NetworkingEngine.RequestType and shaka.util.Error. A bundled page has no global shaka.
const REQUEST_TYPES = {manifest: 0, segment: 1, key: 6, contentSteering: 8};
const BAD_HTTP_STATUS_ERROR = {severity: 1, category: 1, code: 1001};
const OPERATION_ABORTED_ERROR = {severity: 2, category: 7, code: 7001};
const SCHEME = 'steer';

/** @type {WeakMap<object, Function>} The scheme plugin of each steered request. */
const plugins = new WeakMap();

/**
 * Steers a Shaka Player, for HLS or DASH. Call it before load. It stops when the player unloads.
 * @param {any} player A shaka.Player.
 * @param {HTMLMediaElement} video
 * @param {import('./types.js').Options} [options]
 */
export function steerShaka(player, video, options = {}) {
  const {restrictions: {maxBandwidth: configuredBandwidth}, droppedFrames} = player.getConfiguration().abr;
  /** @type {{videoId: number, bandwidth: number}[]} The variants with the current audio. */
  let variants = [];
  let isAdaptive = true;
  const session = new Session(video, options, {
    listBitrates: () => (isAdaptive ? variants.map(({bandwidth}) => bandwidth / 1000) : []),
    applyLimit: (kbps) => player.configure('abr.restrictions.maxBandwidth', Math.min(Math.round(1000 * kbps), configuredBandwidth)),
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
    session.reset();
  });

  const engine = player.getNetworkingEngine();
  engine.registerResponseFilter((/** @type {number} */ type, /** @type {any} */ response) => {
    if (type === REQUEST_TYPES.manifest) {
      session.readManifest(new TextDecoder().decode(response.data), response.uri);
    }
  });
  const sendRequest = engine.request.bind(engine);
  engine.constructor.registerScheme(SCHEME, (/** @type {any[]} */ ...values) => plugins.get(values[1])?.(...values));
  engine.request = (/** @type {number} */ type, /** @type {any} */ request, /** @type {any} */ context) => {
    const {uris} = request;
    if (!Object.values(REQUEST_TYPES).includes(type)) {
      return sendRequest(type, request, context);
    }
    const configuration = player.getConfiguration();
    isAdaptive = configuration.abr.enabled;
    variants = listVariants(player);
    const description = describeRequest(type, request, context, variants);
    plugins.set(request, createPlugin({session, Engine: engine.constructor, networking: configuration.networking, description}));
    // The engine selects the plugin at once, and runs the request filters later. Those see the real URIs, and the
    // page's other players keep the plugins of http and https.
    request.uris = [`${SCHEME}:request`];
    const operation = sendRequest(type, request, context);
    request.uris = [...uris];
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
  return tracks.filter((track) => !active || (track.language === active.language && track.channelsCount === active.channelsCount));
}

/**
 * @typedef {Pick<import('./types.js').PlayerRequest, 'type' | 'bitrateKbps' | 'durationMs' | 'isEncoderPaced' | 'isProbe'>} Description
 *
 * @typedef {object} PluginContext
 * @property {Session} session
 * @property {any} Engine The class shaka.net.NetworkingEngine.
 * @property {object} networking The player's networking configuration.
 * @property {Description} description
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
  if (type !== REQUEST_TYPES.segment || (mediaType !== 'video' && mediaType !== 'audio')) {
    const isProbe = type === REQUEST_TYPES.segment && !mediaType;
    return {type: type === REQUEST_TYPES.manifest ? 'manifest' : 'other', bitrateKbps: 0, durationMs: 0, isEncoderPaced: false, isProbe};
  }
  const {segment, stream} = context;
  if (!segment) {
    return {type: 'init', bitrateKbps: 0, durationMs: 0, isEncoderPaced: false};
  }
  const bandwidths = variants.filter(({videoId}) => videoId === stream.id).map(({bandwidth}) => bandwidth);
  return {
    type: mediaType,
    bitrateKbps: bandwidths.length > 0 ? Math.min(...bandwidths) / 1000 : 0,
    durationMs: 1000 * (segment.getEndTime() - segment.getStartTime()),
    isEncoderPaced: Boolean(request.streamDataCallback),
  };
}

/**
 * Returns a scheme plugin for one request. It makes each attempt through an engine of its own, which has no filters
 * and uses whichever plugin the page has for the URL.
 * @param {PluginContext} context
 * @returns {(uri: string, request: any, type: number, onProgress: Function, onHeaders: Function) => object}
 */
const createPlugin = ({session, Engine, networking, description}) => (uri, request, type, onProgress, onHeaders) => {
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

  /** @param {string} url */
  function sendAttempt(url) {
    const progress = {loaded: 0, total: 0};
    const encoderWait = new EncoderWait();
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
    const operation = engine.request(type, {
      ...request,
      uris: [url],
      retryParameters: {...request.retryParameters, maxAttempts: 1},
      async streamDataCallback(/** @type {Uint8Array} */ chunk) {
        progress.loaded += chunk.byteLength;
        if (isActive && request.streamDataCallback) {
          encoderWait.recordRead(chunk);
          transfer.hasDeliveredData = true;
          await request.streamDataCallback(chunk);
        }
      },
    });
    const transfer = {
      progress,
      hasDeliveredData: false,
      cancel() {
        isActive = false;
        operation.abort();
      },
    };
    operation.promise.then((/** @type {any} */ response) => {
      if (isActive) {
        progress.loaded = response.data.byteLength;
        session.completeAttempt(download);
        resolveRequest({...response, originalRequest: request});
      }
    }, (/** @type {any} */ error) => {
      if (isActive && !session.failAttempt(download, error.code === BAD_HTTP_STATUS_ERROR.code ? error.data[1] : 0)) {
        // The player's engine retries a recoverable error without this plugin, so a steered request's stays critical.
        rejectRequest(download.resource ? error : Object.assign(error, {severity: BAD_HTTP_STATUS_ERROR.severity}));
      }
    }).catch(rejectRequest);
    return transfer;
  }

  /** @type {import('./download.js').Download} */
  const download = session.startDownload({
    ...description,
    url: uri,
    send: sendAttempt,
    abandon: abortRequest,
    refuse: () => rejectRequest({...BAD_HTTP_STATUS_ERROR, data: [uri, 403, '', {}, type]}),
  });
  return {promise, abort: abortRequest};
};
