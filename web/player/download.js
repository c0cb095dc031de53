// One request of a player, over all of its attempts.

const RETRY_DELAY_MS = 500;
// A 4xx status that persists is about the resource, such as an expired segment. Only the player can resolve that.
const MAX_CLIENT_ERROR_COUNT = 3;
// These can also be about the PoP, as after a wrong signing key or firewall rule, so they leave time for a move, unless another
// request succeeds meanwhile.
const REFUSAL_STATUSES = [401, 403];
const MISSING_STATUSES = [404, 410];
const TRANSIENT_CLIENT_STATUSES = [408, 429];
// The retries of a resource that fails while others are served, or that is refused. Playback can do without the type 'other'.
const MAX_RESOURCE_ERROR_COUNT = 20;
const MAX_OTHER_ERROR_COUNT = 10;
const RECENT_SUCCESS_MS = 3000;
// After about a minute of error statuses, the page learns of the outage.
const MAX_STATUS_ERROR_COUNT = 120;
const HTML_START = /^\s*<(!doctype html|html|head|body)\b/i;
const HTML_START_LENGTH = 64;

/** @param {number} status */
export const mayBeMissing = (status) => [...REFUSAL_STATUSES, ...MISSING_STATUSES].includes(status);

export class Download {
  /** @type {import('./attempt.js').Attempt | undefined} The attempt in flight. */
  attempt;
  /** The pathway of the last attempt. */
  pathway = '';
  /** The earliest time of the next attempt. */
  retryAt = 0;
  requestedAt = performance.now();
  /** Whether isFailing has been true for any attempt. */
  hasFailed = false;
  /** Whether the next attempt keeps the request's URL, and whether it will if the present one fails. */
  #usesOwnHost = false;
  #mayUseOwnHost = false;
  #clientErrorCount = 0;
  #resourceErrorCount = 0;
  #statusErrorCount = 0;

  /**
   * @param {import('./types.js').PlayerRequest} request
   * @param {import('./pathways.js').Resource | undefined} resource Undefined if the request is on no steered pathway.
   */
  constructor(request, resource) {
    this.request = request;
    this.resource = resource;
  }

  get isMedia() {
    return ['init', 'video', 'audio'].includes(this.request.type);
  }

  /** Whether it is for an MPD or any playlist. */
  get isOverhead() {
    return this.request.type === 'manifest' || Boolean(this.request.isSubtitlePlaylist);
  }

  /** Whether the attempt's rate is that of the path, and not that of an encoder or of a small file's round trips. */
  get measuresPath() {
    const {type, isEncoderPaced, availableAt} = this.request;
    return type === 'video' && (!(isEncoderPaced || availableAt) || Boolean(this.attempt?.isLate));
  }

  /** Whether the attempt hangs, or the last one on this pathway failed and this one has no bytes yet. */
  get isFailing() {
    return Boolean(this.attempt?.isHung) || (this.retryAt > 0 && !this.attempt?.loadedBytes);
  }

  /**
   * Reports whether body, which came with a status of success, is empty or a web page in place of a pathway's manifest or media.
   * @param {any} body A string or bytes. Any other value is usable.
   */
  isUnusable(body) {
    if (!this.resource || this.request.type === 'other' || this.attempt?.transfer.hasDeliveredData) {
      return false;
    }
    const bytes = body?.byteLength >= 0 && new Uint8Array(body.buffer ?? body, body.byteOffset, Math.min(body.byteLength, HTML_START_LENGTH));
    const text = bytes ? new TextDecoder().decode(bytes) : body;
    return typeof text === 'string' && (text === '' || HTML_START.test(text));
  }

  /**
   * Returns the URL of the next attempt on pathway. A key or subtitles outside the session's path may exist on every PoP, or only on
   * the host in their URL, so their attempts alternate between the two.
   * @param {string} pathway
   */
  getUrl(pathway) {
    const {resource, request: {type, url}} = this;
    const routedUrl = resource && !this.#usesOwnHost ? resource.getUrl(pathway) : url;
    this.#mayUseOwnHost = type === 'other' && Boolean(resource?.lacksToken) && routedUrl !== url;
    return routedUrl;
  }

  /** @param {number} status */
  isMissingSegment(status) {
    return ['video', 'audio'].includes(this.request.type) && MISSING_STATUSES.includes(status);
  }

  /**
   * Reports whether status can be about the PoP. Unlike a segment, a manifest never expires, so a missing one can be too.
   * @param {number} status
   */
  mayBeRefusal(status) {
    return REFUSAL_STATUSES.includes(status) || (this.request.type === 'manifest' && MISSING_STATUSES.includes(status));
  }

  cancelAttempt() {
    this.attempt?.transfer.cancel();
    this.attempt = undefined;
  }

  /**
   * Sets the time of the next attempt after a failure with status. It returns false if the player must get the error.
   * @param {number} now
   * @param {number} status 0 for a network error or a timeout.
   * @param {number} completedAt The time at which the session last completed a download from a pathway.
   * @param {number} refusedSince The time of the first refusal of this type of request since its last success.
   */
  scheduleRetry(now, status, completedAt, refusedSince) {
    this.#usesOwnHost = this.#mayUseOwnHost;
    if (this.#usesOwnHost) {
      return true;
    }
    const isOther = this.request.type === 'other';
    // An origin such as S3 answers 403 for a missing file.
    const isRefusal = this.mayBeRefusal(status) && completedAt <= refusedSince;
    const isClientError = status >= 400 && status < 500 && !isRefusal && !TRANSIENT_CLIENT_STATUSES.includes(status);
    if (!this.resource || (isClientError && isOther)) {
      return false;
    }
    this.#clientErrorCount += Number(isClientError);
    this.#resourceErrorCount += Number(isRefusal || now - completedAt < RECENT_SUCCESS_MS || (isOther && status > 0));
    this.#statusErrorCount += Number(status > 0);
    this.retryAt = now + RETRY_DELAY_MS;
    return this.#clientErrorCount < MAX_CLIENT_ERROR_COUNT && this.#statusErrorCount < MAX_STATUS_ERROR_COUNT &&
      this.#resourceErrorCount <= (isOther ? MAX_OTHER_ERROR_COUNT : MAX_RESOURCE_ERROR_COUNT);
  }
}
