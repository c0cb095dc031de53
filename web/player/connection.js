// Schedules a session's reports. They go over a WebSocket, and as steering requests while there is none.

import {DEFAULT_DEADLINE_MS, EdgeSocket, REPLY_TIMEOUT_MS} from './socket.js';
import {findToken, replaceSignatures} from './token.js';

// The interval until a reply states one, so a failed first request is retried after this time.
const INITIAL_INTERVAL_MS = 1000;
const MIN_URGENT_INTERVAL_MS = 500;
const MIN_BACKOFF_MS = 1000;
const MAX_BACKOFF_MS = 60000;
const FORBIDDEN_STATUS = 403;
// An edge takes a query of 8 KiB. A longer list of pathways would leave no room for the other parameters, and is omitted.
const MAX_POPS_LENGTH = 6144;

/** @param {string} url */
const removeQuery = (url) => url.split('?')[0];

export class EdgeConnection {
  /** A poll has failed or the socket has timed out, and no edge has answered since. */
  isUnreachable = false;
  /** @type {string[]} The pathways of the player's manifest. A directive names no other. */
  pathways = [];
  #url;
  /** @type {string[]} The steering URLs without their queries: the manifest's, and those of the peers that replies have named. */
  #endpoints;
  /** The playback token, or ''. It admits the session if an edge cannot verify its state, as after a key rotation. */
  #token;
  /** What follows the token. An edge reads from it when to renew the signatures. */
  #signatures;
  #hasRenewedSignatures = false;
  #reporter;
  #intervalMs = INITIAL_INTERVAL_MS;
  #reportAt = 0;
  #hasUrgentReport = false;
  #urgentReportAt = 0;
  /** @type {AbortController | undefined} The steering request in flight. */
  #poll;
  /** @type {EdgeSocket | undefined} */
  #socket;
  /** The next report opens a socket in place of a lost one. That spreads the handshakes over an interval, and saves that of a poll. */
  #hasLostSocket = false;
  #backoffMs = MIN_BACKOFF_MS;
  #reconnectAt = 0;
  /** The time at which the player took the reply whose state is in url. */
  #takenAt = Infinity;
  /** X-CEILING-KBPS of that reply. */
  #ceilingKbps = 0;

  /**
   * @param {string} steeringUrl
   * @param {import('./types.js').Reporter} reporter
   */
  constructor(steeringUrl, reporter) {
    this.#url = steeringUrl;
    this.#endpoints = [removeQuery(steeringUrl)];
    const [, token = '', signatures = ''] = /[?&]token=([^&.]*)([^&]*)/.exec(steeringUrl) ?? [];
    this.#token = token;
    this.#signatures = signatures;
    this.#reporter = reporter;
  }

  /** @param {string} steeringUrl Its edge gets the polls if the others fail. */
  addEndpoint(steeringUrl) {
    this.#endpoints = [...new Set([...this.#endpoints, removeQuery(steeringUrl)])];
  }

  /**
   * Returns url with the newest signatures, if it has the session's playback token.
   * @param {string} url
   */
  signUrl(url) {
    return this.#hasRenewedSignatures && findToken(url) === this.#token ? replaceSignatures(url, this.#signatures) : url;
  }

  /** Makes the next report due as soon as the rate limit permits. */
  requestUrgentReport() {
    this.#hasUrgentReport = true;
  }

  /**
   * Sends a report if one is due. Reports wait for a poll in flight, because its reply replaces the session's state.
   * @param {number} now
   */
  sendDueReport(now) {
    const isUrgent = this.#hasUrgentReport && now >= this.#urgentReportAt;
    if (this.#poll || (!isUrgent && now < this.#reportAt)) {
      return;
    }
    const hasUrgentReport = this.#hasUrgentReport;
    if (hasUrgentReport) {
      this.#urgentReportAt = now + MIN_URGENT_INTERVAL_MS;
    }
    this.#hasUrgentReport = false;
    this.#reportAt = now + this.#intervalMs;
    if (this.#socket?.isOpen) {
      this.#socket.sendReport(this.#reporter.takeReport(), this.#ceilingKbps, hasUrgentReport);
    } else if (this.#hasLostSocket) {
      this.#hasLostSocket = false;
      this.#openSocket(true);
    } else {
      this.#sendPoll(now);
    }
  }

  /** Ends all traffic until the next sendDueReport, which then reports at once. */
  suspend() {
    this.#poll?.abort();
    this.#poll = undefined;
    this.#closeSocket();
    this.#hasLostSocket = false;
    this.#reportAt = 0;
  }

  /** @param {number} sentAt */
  async #sendPoll(sentAt) {
    const poll = new AbortController();
    this.#poll = poll;
    const elapsedMs = Math.max(Math.floor(sentAt - this.#takenAt), 0);
    const pops = this.pathways.map(encodeURIComponent).join(',');
    const parameters = [
      ...new URL(this.#url).search.slice(1).split('&').filter((parameter) => !/^(pops|token)=/.test(parameter)),
      this.#formatTokenParameter(),
      pops.length + this.#signatures.length > MAX_POPS_LENGTH ? '' : `pops=${pops}`,
    ];
    const url = `${removeQuery(this.#url)}?${parameters.filter(Boolean).join('&')}`;
    const {status, directive} = await fetchDirective(url, elapsedMs, this.#reporter.takeReport(), poll);
    if (this.#poll !== poll) {
      return;
    }
    this.#poll = undefined;
    this.isUnreachable = !directive && status !== FORBIDDEN_STATUS;
    if (status === FORBIDDEN_STATUS) {
      this.#reporter.handleRefusal();
    }
    if (this.isUnreachable) {
      this.#selectNextEndpoint();
    }
    if (!directive) {
      return;
    }
    this.#takeSignatures(directive);
    // A late grant is safe, since it counts from sentAt. A late arrival is not: its admission token has expired.
    const isLate = performance.now() > sentAt + (directive['X-DEADLINE-MS'] ?? DEFAULT_DEADLINE_MS);
    if (isLate && this.#reporter.isArrival(directive)) {
      this.requestUrgentReport();
    } else {
      this.#takeDirective(directive, sentAt);
    }
  }

  /**
   * @param {import('./types.js').Directive} directive
   * @param {number} sentAt
   */
  #takeDirective(directive, sentAt) {
    const reloadUrl = new URL(directive['RELOAD-URI'], this.#url);
    if (reloadUrl.origin !== new URL(this.#url).origin) {
      this.#closeSocket();
    }
    this.#url = reloadUrl.href;
    this.addEndpoint(this.#url);
    this.#takenAt = performance.now();
    this.#ceilingKbps = directive['X-CEILING-KBPS'] ?? 0;
    this.#reportAt += 1000 * directive.TTL - this.#intervalMs;
    this.#intervalMs = 1000 * directive.TTL;
    if (this.#socket?.isOpen && this.#reporter.isArrival(directive)) {
      this.#reportAt = 0;
    }
    if (!this.#socket && performance.now() >= this.#reconnectAt) {
      this.#openSocket();
    }
    this.#reporter.acceptDirective(directive, sentAt);
  }

  /**
   * Takes renewed signatures, also from a late directive, because an edge sends them once on a socket.
   * @param {import('./types.js').Directive} directive
   */
  #takeSignatures({'X-SIGNATURES': signatures}) {
    if (signatures) {
      this.#signatures = signatures;
      this.#hasRenewedSignatures = true;
    }
  }

  #formatTokenParameter() {
    return this.#token && `token=${this.#token}${this.#signatures}`;
  }

  #selectNextEndpoint() {
    const endpoint = removeQuery(this.#url);
    this.#url = this.#endpoints[(this.#endpoints.indexOf(endpoint) + 1) % this.#endpoints.length] + this.#url.slice(endpoint.length);
  }

  /** @param {boolean} [isReportWaiting] A report is due, and becomes a poll at once if the socket fails. */
  #openSocket(isReportWaiting = false) {
    try {
      this.#socket = new EdgeSocket([this.#url, this.#formatTokenParameter()].filter(Boolean).join('&'), this.#takenAt, {
        onOpen: () => {
          isReportWaiting = false;
          this.#reportAt = 0;
        },
        onDirective: (directive, sentAt) => {
          this.#backoffMs = MIN_BACKOFF_MS;
          this.isUnreachable = false;
          this.#takeSignatures(directive);
          this.#takeDirective(directive, sentAt);
        },
        onLateDirective: (directive) => {
          this.#takeSignatures(directive);
          this.requestUrgentReport();
        },
        onClose: () => {
          this.#delayReconnect();
          this.#reportAt = isReportWaiting ? 0 : this.#reportAt;
        },
        onLost: () => {
          this.#socket = undefined;
          this.#hasLostSocket = true;
        },
        onRedirect: () => {
          this.#delayReconnect();
          this.#reportAt = 0;
        },
        onMissedReply: () => this.#replaceSocket(),
        onTimeout: () => {
          this.isUnreachable = true;
          this.#replaceSocket();
        },
      });
    } catch {
      // Some browsers throw if the page's content security policy forbids the socket.
      this.#delayReconnect();
    }
  }

  /** Gives a new socket one interval before the next poll, whose pooled connection may lead to the same edge. */
  #replaceSocket() {
    this.#selectNextEndpoint();
    this.#reportAt = performance.now() + this.#intervalMs;
    this.#urgentReportAt = this.#reportAt;
    this.#openSocket();
  }

  #delayReconnect() {
    this.#socket = undefined;
    this.#reconnectAt = performance.now() + this.#backoffMs * (0.5 + Math.random());
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
  }

  #closeSocket() {
    this.#socket?.close();
    this.#socket = undefined;
  }
}

/**
 * Makes one steering request. The result has no directive if the request failed.
 * @param {string} steeringUrl It has a query.
 * @param {number} elapsedMs
 * @param {{pathway: string, cmcd: string}} report
 * @param {AbortController} controller
 * @returns {Promise<{status: number, directive?: import('./types.js').Directive}>}
 */
async function fetchDirective(steeringUrl, elapsedMs, {pathway, cmcd}, controller) {
  const pathwayParameter = pathway && `&_HLS_pathway=${encodeURIComponent(pathway)}`;
  const url = `${steeringUrl}&module=1&elapsed=${elapsedMs}${pathwayParameter}&CMCD=${encodeURIComponent(cmcd)}`;
  const timer = setTimeout(() => controller.abort(), REPLY_TIMEOUT_MS);
  try {
    const response = await fetch(url, {signal: controller.signal});
    const directive = response.ok ? await response.json() : undefined;
    return {status: response.status, directive: directive?.['RELOAD-URI'] ? directive : undefined};
  } catch {
    return {status: 0};
  } finally {
    clearTimeout(timer);
  }
}
