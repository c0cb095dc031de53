// The adapter for dash.js. It extends XHRLoader and FetchLoader, whose interface is internal to dash.js 5.

import {isSteeringUrl, LOCAL_STEERING_REPLY} from './manifest.js';
import {reconfigureRouter, SessionRouter} from './router.js';

const OVERDUE_MPD_MS = 4000;
// The live window moves on during a viewer's seek to its start, which ends within this time.
const MAX_SEEK_MS = 4000;
// Chromium itself stops after 3 s without video.
const MAX_UNDERFLOW_SECONDS = 4;
const ACCESS_TOKEN_HEADER = 'common-access-token';

/** The FragmentRequest objects that have passed the module. */
const routedSegments = new WeakSet();

/**
 * Steers a dash.js MediaPlayer. Call it before initialize. A further call sets the options of the next source.
 * @param {any} player A dashjs.MediaPlayerClass.
 * @param {HTMLMediaElement} video
 * @param {import('./types.js').Options} [options]
 */
export function steerDashJs(player, video, options = {}) {
  if (reconfigureRouter(player, video, options)) {
    return;
  }
  const configuredKbps = player.getSettings().streaming.abr.maxBitrate.video;
  let limitKbps = Infinity;
  // dash.js compares its limit with the video bitrate alone. The added bit/s covers rounding.
  const getVideoLimit = () => Math.min(Math.max(limitKbps - getAudioKbps(player), 0) + 0.001, configuredKbps > 0 ? configuredKbps : Infinity);
  // A fast switch replaces buffered segments. That empties the token bucket, and the lower limit causes the next switch.
  const updateSettings = () => player.updateSettings({streaming: {abr: {maxBitrate: {video: getVideoLimit()}}, buffer: {fastSwitchEnabled: false}}});
  const router = new SessionRouter(player, video, options, {
    listBitrates: () => listRepresentations(player).map(({bandwidth}) => bandwidth / 1000 + getAudioKbps(player)),
    applyLimit(kbps) {
      limitKbps = kbps;
      updateSettings();
    },
  });

  // After an abandonment, the ABR rules may keep the current representation, even above the limit.
  function enforceLimit() {
    const permitted = listRepresentations(player).filter(({bandwidth}) => bandwidth / 1000 <= getVideoLimit());
    const [best] = permitted.sort((first, second) => second.bandwidth - first.bandwidth);
    if (best && findProcessor(player, 'video').getRepresentation().bandwidth > best.bandwidth) {
      player.setRepresentationForTypeById('video', best.id);
    }
  }

  // A stalled dash.js seeks to the start of the live window. If its requests wait until the window has moved on, it
  // finds no segment there, and the seek never ends.
  let seekingSince = Infinity;
  function replaceExpiredSeek() {
    const isOverdue = video.seeking && performance.now() - seekingSince >= MAX_SEEK_MS;
    if (isOverdue && findProcessor(player, 'video') && player.isDynamic() && video.currentTime < player.getDvrWindow().start) {
      player.seekToOriginalLive();
    }
  }

  // If late video keeps arriving, Chromium plays on by the audio. dash.js then requests video ever further behind, and none
  // once that has left the live window. A seek makes it continue at the position.
  function recoverFromVideoUnderflow() {
    const {buffered, currentTime} = video;
    const isPlaying = !video.paused && !video.seeking && video.readyState >= video.HAVE_FUTURE_DATA;
    if (isPlaying && (buffered.length === 0 || buffered.end(buffered.length - 1) < currentTime - MAX_UNDERFLOW_SECONDS)) {
      video.currentTime = currentTime;
    }
  }

  /** @type {LoaderContext['interceptRequest'] | undefined} */
  let interceptRequest;
  /** @this {any} */
  function extendLoader() {
    interceptRequest ??= takeOverInterceptors((name) => this.factory.getSingletonInstance(this.context, name));
    const context = {player, router, interceptRequest, loadInner: this.parent.load.bind(this.parent)};
    return {load: (/** @type {any} */ request, /** @type {any} */ response) => loadRequest(context, request, response)};
  }
  player.extend('XHRLoader', extendLoader, true);
  player.extend('FetchLoader', extendLoader, true);
  // dash.js must handle the event first: during a switch, it would not request the segment again.
  player.on('fragmentLoadingAbandoned', () => Promise.resolve().then(enforceLimit));
  player.on('playbackSeeking', () => (seekingSince = Math.min(seekingSince, performance.now())));
  player.on('playbackSeeked', () => (seekingSince = Infinity));
  player.on('manifestLoaded', replaceExpiredSeek);
  player.on('fragmentLoadingCompleted', () => Promise.resolve().then(replaceExpiredSeek));
  player.on('fragmentLoadingCompleted', () => Promise.resolve().then(recoverFromVideoUnderflow));
  player.on('fragmentLoadingCompleted', (/** @type {any} */ {request, response}) => {
    if (response && request?.url) {
      router.checkAttachment(request.url, routedSegments.has(request) ? '' : 'call steerDashJs before initialize, and extend no loader of dash.js');
    }
  });
  player.on('streamInitialized', updateSettings);
  suspendTimelineFallback(player);
  player.on('streamTeardownComplete', () => router.reset());
}

/**
 * Makes dash.js skip its request interceptors, and returns a function that applies them to one attempt. They may add
 * the credentials of a host, so they must see the pathway's URL.
 * @param {(name: string) => any} getSingleton
 * @returns {LoaderContext['interceptRequest']}
 */
function takeOverInterceptors(getSingleton) {
  const model = getSingleton('CustomParametersModel');
  const {getRequestInterceptors} = model;
  model.getRequestInterceptors = () => [];
  return async (request, url) => {
    const headers = {...request.headers};
    delete headers[ACCESS_TOKEN_HEADER];
    const accessToken = getSingleton('CommonAccessTokenController').getCommonAccessTokenForUrl(url);
    if (accessToken) {
      headers[ACCESS_TOKEN_HEADER] = accessToken;
    }
    // The CMCD interceptor reads and changes the URL and the headers of the segment.
    const {request: segment} = request.customData;
    let result = {...request, url, headers, customData: {request: Object.assign(Object.create(Object.getPrototypeOf(segment)), segment, {url, headers})}};
    for (const intercept of getRequestInterceptors()) {
      result = await intercept(result);
    }
    return result;
  };
}

/**
 * Turns fallbackToSegmentTimeline off while an MPD request is overdue. dash.js would take the old timeline for a clock
 * error, shift its clock, and never find a segment again.
 * @param {any} player
 */
function suspendTimelineFallback(player) {
  const isEnabled = player.getSettings().streaming.timeShiftBuffer.fallbackToSegmentTimeline;
  const setFallback = (/** @type {boolean} */ value) => player.updateSettings({streaming: {timeShiftBuffer: {fallbackToSegmentTimeline: value}}});
  let timer = 0;
  player.on('manifestLoadingStarted', () => {
    clearTimeout(timer);
    timer = window.setTimeout(() => setFallback(false), OVERDUE_MPD_MS);
  });
  player.on('streamUpdated', () => {
    clearTimeout(timer);
    setFallback(isEnabled);
  });
  player.on('streamTeardownComplete', () => clearTimeout(timer));
}

/**
 * @param {any} player
 * @param {string} mediaType
 */
function findProcessor(player, mediaType) {
  try {
    return player.getActiveStream()?.getStreamProcessors().find((/** @type {any} */ processor) => processor.getType() === mediaType);
  } catch {
    // getActiveStream throws until playback is initialized, and no public method says whether it is.
    return undefined;
  }
}

/** @param {any} player */
const getAudioKbps = (player) => (findProcessor(player, 'audio')?.getRepresentation()?.bandwidth ?? 0) / 1000;

/**
 * Returns the video representations among which player adapts, including those above its limit.
 * @param {any} player
 * @returns {{id: string, bandwidth: number}[]}
 */
function listRepresentations(player) {
  const isAdaptive = player.getSettings().streaming.abr.autoSwitchBitrate.video;
  return (isAdaptive && findProcessor(player, 'video')?.getMediaInfo()?.bitrateList) || [];
}

/**
 * @param {any} player
 * @param {any} segment A FragmentRequest, or the request object of a manifest.
 * @returns {Pick<import('./types.js').PlayerRequest, 'type' | 'bitrateKbps' | 'durationMs'>}
 */
function describeRequest(player, {type, mediaType, bandwidth, duration}) {
  if (mediaType !== 'video' && mediaType !== 'audio') {
    return {type: type === 'MPD' ? 'manifest' : 'other', bitrateKbps: 0, durationMs: 0};
  }
  if (type !== 'MediaSegment') {
    return {type: 'init', bitrateKbps: 0, durationMs: 0};
  }
  return {type: mediaType, bitrateKbps: mediaType === 'video' ? bandwidth / 1000 + getAudioKbps(player) : 0, durationMs: 1000 * duration || 0};
}

/**
 * @typedef {object} LoaderContext
 * @property {any} player
 * @property {SessionRouter} router
 * @property {(request: any, url: string) => Promise<any>} interceptRequest Returns a copy of request for url.
 * @property {(request: any, response: any) => void} loadInner The load method of dash.js's own loader.
 */

/**
 * @param {LoaderContext} context
 * @param {any} request A CommonMediaRequest, whose customData has dash.js's handlers.
 * @param {any} response The CommonMediaResponse to fill in.
 */
function loadRequest({player, router, interceptRequest, loadInner}, request, response) {
  const playerUrl = new URL(request.url, document.baseURI).href;
  const session = router.findSession(playerUrl);
  const {request: segment, onloadend, onprogress, onabort} = request.customData;
  routedSegments.add(segment);
  let hasEnded = false;
  /** @param {object} result */
  const finishRequest = (result) => {
    hasEnded = true;
    Object.assign(response, result);
    onloadend();
  };
  if (isSteeringUrl(request.url)) {
    finishRequest({url: request.url, status: 200, headers: {}, data: LOCAL_STEERING_REPLY});
    return;
  }

  const abortRequest = () => {
    if (!hasEnded) {
      hasEnded = true;
      session.cancelDownload(download);
      onabort();
    }
  };

  /** @param {string} url */
  function sendAttempt(url) {
    const result = {...response};
    let isActive = true;
    /** @type {any} */
    const customData = {request: segment};
    const transfer = {
      progress: {loaded: 0, total: 0},
      hasDeliveredData: false,
      cancel() {
        if (isActive) {
          isActive = false;
          customData.abort?.();
        }
      },
    };
    customData.onabort = () => isActive && abortRequest();
    customData.onprogress = (/** @type {any} */ event) => {
      if (isActive && result.status < 300) {
        // FetchLoader passes each complete chunk as data, and counts bytes only at the end.
        transfer.progress.loaded = event.loaded ?? transfer.progress.loaded + (event.data?.byteLength ?? 0);
        transfer.progress.total = event.total ?? 0;
        transfer.hasDeliveredData ||= Boolean(event.data);
        onprogress(event);
      }
    };
    customData.onloadend = () => {
      if (!isActive) {
        return;
      }
      isActive = false;
      if (result.status >= 200 && result.status < 300 && (result.data || request.method !== 'GET')) {
        if (!session.completeAttempt(download, (name) => result.headers?.[name], request.method === 'GET' ? result.data : undefined)) {
          return;
        }
        if (segment.type === 'MPD') {
          router.readManifest(result.data, playerUrl, url, result.url || url);
          router.selectManifest(playerUrl);
        }
        finishRequest(result);
      } else if (!session.failAttempt(download, result.status, (name) => result.headers?.[name])) {
        finishRequest(result);
      }
    };
    interceptRequest(request, url).then((intercepted) => {
      if (isActive) {
        // dash.js finds a request's resource timing by its URL.
        request.url = intercepted.url;
        loadInner({...intercepted, customData}, result);
      }
    }, customData.onloadend);
    return transfer;
  }

  /** @type {import('./download.js').Download} */
  const download = session.startDownload({
    ...describeRequest(player, segment),
    url: playerUrl,
    isEncoderPaced: segment.type === 'MediaSegment' && segment.availabilityTimeComplete === false,
    send: sendAttempt,
    abandon() {
      const processor = findProcessor(player, segment.mediaType);
      if (processor?.getStreamId() === segment.representation.mediaInfo.streamInfo.id) {
        processor.getFragmentModel().abortRequests();
        // During a seek, dash.js would not request the segment again.
        processor.setExplicitBufferingTime(segment.startTime + segment.duration / 2);
        processor.getScheduleController().startScheduleTimer(0);
      }
      abortRequest();
    },
    refuse: () => finishRequest({status: 403}),
  });
  request.customData.abort = abortRequest;
}
