// One WebSocket to an edge: it numbers reports, and discards directives that are late or out of order.

/** The deadline of a directive that states none. */
export const DEFAULT_DEADLINE_MS = 1000;
/** The time for which a player waits for the reply to a poll, or to a new socket's first report. */
export const REPLY_TIMEOUT_MS = 4000;
// An edge sends a directive at least every 10 s to a player that reports, even if it renews no ceiling.
const KEEPALIVE_TIMEOUT_MS = 12000;
// An edge answers each report that has an error, or a request without a byte for 1 s.
const TROUBLE_PATTERN = /,ec=|-age="\d{4,}",com\.kiwara-bytes="0"/;
const TROUBLE_REPLY_TIMEOUT_MS = 1500;
// A sample can wait for the next report if it has this buffer, and no request of this age, or of the shorter one without a byte.
const MIN_DEFERRED_BUFFER_MS = 4000;
const MAX_DEFERRED_REQUEST_AGE_MS = 750;
const MAX_DEFERRED_WAIT_MS = 400;
const GOING_AWAY_CODE = 1001;
// The connection ended without a close frame.
const ABNORMAL_CLOSURE_CODE = 1006;
// A directive can name one of this many latest reports.
const REPORT_HISTORY_LENGTH = 32;

/**
 * @typedef {object} SocketListener
 * @property {() => void} onOpen
 * @property {(directive: import('./types.js').Directive, sentAt: number) => void} onDirective
 * @property {(directive: import('./types.js').Directive) => void} onLateDirective
 * @property {() => void} onClose The edge closed the socket, or never answered on it. Not called after close().
 * @property {() => void} onLost The connection broke after it had carried a directive.
 * @property {() => void} onRedirect The edge closed the socket because another edge serves the session better.
 * @property {() => void} onMissedReply A report of trouble got no directive, so the socket was closed.
 * @property {() => void} onTimeout The edge has stopped answering, so the socket was closed.
 */

export class EdgeSocket {
  #socket;
  #listener;
  /** @type {Map<number, number>} The send time of each report, by its number. */
  #sendTimes = new Map();
  #reportNumber = 0;
  #sequence = 0;
  #takenAt;
  #receiveTimer = 0;
  /** Runs while a report of trouble awaits a directive, and is 0 otherwise. */
  #replyTimer = 0;
  /** X-MAY-DEFER of the last directive, until the next sample. */
  #mayDefer = false;
  /** @type {{takenAt: number, text: string} | undefined} The sample that goes with the next report. */
  #deferred;

  /**
   * @param {string} steeringUrl The newest RELOAD-URI, with the playback token.
   * @param {number} takenAt The time at which the player took the reply of that URI, or Infinity.
   * @param {SocketListener} listener
   */
  constructor(steeringUrl, takenAt, listener) {
    this.#takenAt = takenAt;
    this.#listener = listener;
    this.#socket = new WebSocket(steeringUrl.replace(/^http/, 'ws').replace('/v1/steer?', '/v1/socket?'));
    this.#socket.onopen = listener.onOpen;
    this.#socket.onmessage = (event) => this.#handleDirective(JSON.parse(event.data));
    this.#socket.onclose = (event) => this.#handleFailure(this.#selectCloseCallback(event.code));
    this.#restartReceiveTimer(REPLY_TIMEOUT_MS, listener.onClose);
  }

  get isOpen() {
    return this.#socket.readyState === WebSocket.OPEN;
  }

  /**
   * @param {{pathway: string, cmcd: string}} report
   * @param {number} ceilingKbps That of the last directive, which may be newer than the state in the socket's URL.
   * @param {boolean} isUrgent
   */
  sendReport({pathway, cmcd}, ceilingKbps, isUrgent) {
    const now = performance.now();
    const text = `${pathway || '-'} ${cmcd}`;
    const deferredLine = this.#deferred ? `\n${Math.ceil(now - this.#deferred.takenAt)} ${this.#deferred.text}` : '';
    this.#deferred = this.#mayDefer && !isUrgent && !deferredLine && isDeferrable(cmcd) ? {takenAt: now, text} : undefined;
    this.#mayDefer = false;
    if (this.#deferred) {
      return;
    }
    const elapsedMs = Math.max(Math.floor(now - this.#takenAt), 0);
    const ceilingKey = this.#sequence > 0 ? '' : `,com.kiwara-cl="${ceilingKbps}"`;
    this.#reportNumber++;
    this.#sendTimes.set(this.#reportNumber, now);
    this.#sendTimes.delete(this.#reportNumber - REPORT_HISTORY_LENGTH);
    this.#socket.send(`${this.#reportNumber} ${this.#sequence} ${elapsedMs} ${text}${ceilingKey}${deferredLine}`);
    if (this.#sequence > 0 && !this.#replyTimer && TROUBLE_PATTERN.test(cmcd)) {
      this.#replyTimer = window.setTimeout(() => this.#handleFailure(this.#listener.onMissedReply), TROUBLE_REPLY_TIMEOUT_MS);
    }
  }

  close() {
    clearTimeout(this.#receiveTimer);
    clearTimeout(this.#replyTimer);
    Object.assign(this.#socket, {onopen: null, onmessage: null, onclose: null});
    this.#socket.close();
  }

  /** @param {number} code */
  #selectCloseCallback(code) {
    if (code === GOING_AWAY_CODE) {
      return this.#listener.onRedirect;
    }
    return code === ABNORMAL_CLOSURE_CODE && this.#sequence > 0 ? this.#listener.onLost : this.#listener.onClose;
  }

  /** @param {import('./types.js').Directive} directive */
  #handleDirective(directive) {
    const now = performance.now();
    clearTimeout(this.#replyTimer);
    this.#replyTimer = 0;
    const sentAt = this.#sendTimes.get(directive['X-REPORT']) ?? -Infinity;
    if (directive['X-SEQUENCE'] <= this.#sequence) {
      return;
    }
    if (now > sentAt + (directive['X-DEADLINE-MS'] ?? DEFAULT_DEADLINE_MS)) {
      this.#listener.onLateDirective(directive);
      return;
    }
    this.#sequence = directive['X-SEQUENCE'];
    this.#takenAt = now;
    this.#mayDefer = Boolean(directive['X-MAY-DEFER']);
    this.#restartReceiveTimer(computeReceiveTimeout(directive, now - sentAt), this.#listener.onTimeout);
    this.#listener.onDirective(directive, sentAt);
  }

  /**
   * @param {number} timeoutMs
   * @param {() => void} callback
   */
  #restartReceiveTimer(timeoutMs, callback) {
    clearTimeout(this.#receiveTimer);
    this.#receiveTimer = window.setTimeout(() => this.#handleFailure(callback), timeoutMs);
  }

  /** @param {() => void} callback */
  #handleFailure(callback) {
    this.close();
    callback();
  }
}

/**
 * Returns the time within which the directive after this one must arrive. An edge renews a ceiling at the first report
 * that finds at most two intervals and a deadline left of it, so one interval remains for a renewal at another edge.
 * @param {import('./types.js').Directive} directive
 * @param {number} elapsedMs The time since the report from which the directive's times count.
 */
function computeReceiveTimeout(directive, elapsedMs) {
  const intervalMs = 1000 * directive.TTL;
  const remainingMs = (directive['X-GRANT']?.[0].until_ms ?? 0) - elapsedMs;
  const isRenewalAhead = remainingMs > 2 * intervalMs + DEFAULT_DEADLINE_MS;
  return Math.min(isRenewalAhead ? remainingMs - intervalMs : Infinity, KEEPALIVE_TIMEOUT_MS);
}

/**
 * Reports whether a sample shows no trouble that an edge should learn at once.
 * @param {string} cmcd
 */
function isDeferrable(cmcd) {
  const [, bufferMs = 0] = /,sta=p,bl=\((\d+)/.exec(cmcd) ?? [];
  const [, ageMs = 0, byteCount = 0] = /-age="(\d+)",com\.kiwara-bytes="(\d+)"/.exec(cmcd) ?? [];
  const maxAgeMs = Number(byteCount) > 0 ? MAX_DEFERRED_REQUEST_AGE_MS : MAX_DEFERRED_WAIT_MS;
  return Number(bufferMs) >= MIN_DEFERRED_BUFFER_MS && Number(ageMs) < maxAgeMs && !/,ec=|-rs=/.test(cmcd);
}
