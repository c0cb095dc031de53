// One request of a player, over all of its attempts.

const RETRY_DELAY_MS = 500;
// A 4xx status that persists is about the resource, such as an expired segment. Only the player can resolve that.
const MAX_CLIENT_ERROR_COUNT = 3;
const TRANSIENT_CLIENT_STATUSES = [408, 429];

export class Download {
  /** @type {import('./attempt.js').Attempt | undefined} The attempt in flight. */
  attempt;
  /** The earliest time of the next attempt. */
  retryAt = 0;
  requestedAt = performance.now();
  /** Whether isFailing has been true for any attempt. */
  hasFailed = false;
  #clientErrorCount = 0;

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

  /** Whether the attempt's rate is that of the path, and not that of an encoder or of a small file's round trips. */
  get measuresPath() {
    return this.request.type === 'video' && (!this.request.isEncoderPaced || Boolean(this.attempt?.isLate));
  }

  /** Whether the attempt hangs, or the last one on this pathway failed and this one has no bytes yet. */
  get isFailing() {
    return Boolean(this.attempt?.isHung) || (this.retryAt > 0 && !this.attempt?.loadedBytes);
  }

  cancelAttempt() {
    this.attempt?.transfer.cancel();
    this.attempt = undefined;
  }

  /**
   * Sets the time of the next attempt after a failure with status. It returns false if the player must get the error.
   * @param {number} now
   * @param {number} status 0 for a network error or a timeout.
   */
  scheduleRetry(now, status) {
    const isClientError = status >= 400 && status < 500 && !TRANSIENT_CLIENT_STATUSES.includes(status);
    if (!this.resource || (isClientError && this.request.type === 'other')) {
      return false;
    }
    this.#clientErrorCount += Number(isClientError);
    this.retryAt = now + RETRY_DELAY_MS;
    return this.#clientErrorCount < MAX_CLIENT_ERROR_COUNT;
  }
}
