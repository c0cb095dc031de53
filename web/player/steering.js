// What the edges have permitted one playback: its pathway, its admission and its grant.

import {EdgeConnection} from './connection.js';
import {Grant} from './grant.js';
import {Pathways} from './pathways.js';

// A PoP counts a request as an arrival after 15 s without one. The margin covers the request's transit.
const IDLE_TIMEOUT_MS = 14000;
// A request that was waiting uses its admission within this time.
const ADMISSION_USE_MS = 200;
// While no edge answers, the player leaves a pathway on which a request has been failing for this long.
const FAILOVER_TIMEOUT_MS = 2000;

/**
 * @typedef {object} SteeringListener
 * @property {(isResuming: boolean) => string} takeCmcd
 * @property {(hasMoved: boolean) => void} onDirective
 */

/** @typedef {import('./types.js').Reporter} Reporter */

/**
 * The admission has these states:
 *
 *   joining --admitted--> active --no media for 14 s--> idle --media request--> resuming --admitted--> active
 *
 * A session with a playback token starts idle, because the page may start it long after the session API's admission.
 * A player that is paused before it uses a move becomes idle at once.
 * While no edge answers, a player resumes on a pathway whose gate admits it.
 * No request is sent while joining or resuming, and no report while idle.
 * @implements {Reporter}
 */
export class Steering {
  /** The edge's last reply refused the session's credential. */
  isRefused = false;
  /** @type {'joining' | 'active' | 'idle' | 'resuming'} */
  #state;
  /** The time of a move or admission that no media request has followed yet. */
  #unusedAdmissionAt = Infinity;
  /** @type {string[]} The pathways whose gates admit the player without an edge. */
  #fallbacks = [];
  #movedAt = -Infinity;
  /** It doubles with each failover, because a gate that reaches no edge may hold an arrival for several seconds. */
  #minDwellMs = FAILOVER_TIMEOUT_MS;
  #listener;
  #mediaActiveAt;
  #pathwayActiveAt;

  /**
   * @param {number} now
   * @param {import('./manifest.js').SteeringSignals} signals
   * @param {string} manifestUrl
   * @param {number} initialKbps
   * @param {SteeringListener} listener
   */
  constructor(now, signals, manifestUrl, initialKbps, listener) {
    this.grant = new Grant(now, initialKbps);
    this.pathways = new Pathways(signals.alternatives);
    /** @type {EdgeConnection} */
    this.connection = new EdgeConnection(signals.steeringUrl, this);
    this.#listener = listener;
    this.#mediaActiveAt = now;
    this.#pathwayActiveAt = now;
    // The session API has sent a session with a token to the PoP that serves its manifest.
    const hasToken = new URL(signals.steeringUrl).searchParams.has('token');
    this.pathway = hasToken ? (this.pathways.findResource(manifestUrl)?.pathway ?? '') : '';
    const waitingState = hasToken ? 'resuming' : 'joining';
    this.#state = this.pathway ? 'idle' : waitingState;
  }

  /**
   * Ends the grant's expired steps, and detects an idle player.
   * @param {number} now
   * @param {boolean} isPaused Also true before the first segment.
   */
  advance(now, isPaused) {
    this.grant.advance(now);
    // A paused player would arrive long after its admission token has expired.
    const hasLapsed = isPaused && now > this.#unusedAdmissionAt + ADMISSION_USE_MS;
    if (this.#state !== 'idle' && (hasLapsed || now - this.#mediaActiveAt >= IDLE_TIMEOUT_MS)) {
      this.#unusedAdmissionAt = Infinity;
      this.#state = 'idle';
      this.connection.suspend();
    }
    if (this.#state === 'resuming' && this.connection.isUnreachable && this.#fallbacks.length > 0 && now < this.grant.idleUntil) {
      this.#arriveUnasked(now, this.#fallbacks[0]);
    }
  }

  /** @param {number} now */
  sendDueReport(now) {
    if (this.#state !== 'idle') {
      this.connection.sendDueReport(now);
    }
  }

  /**
   * Notes that a request is waiting or in flight, and reports whether it may use the pathway. A paused player may go
   * on reloading its playlists.
   * @param {number} now
   * @param {boolean} needsMedia
   */
  requestAccess(now, needsMedia) {
    if (this.#state === 'idle' && (needsMedia || now - this.#pathwayActiveAt >= IDLE_TIMEOUT_MS)) {
      this.#state = 'resuming';
    }
    const isWaiting = this.#isWaiting();
    this.#pathwayActiveAt = now;
    if (needsMedia || isWaiting) {
      this.#mediaActiveAt = now;
    }
    if (needsMedia) {
      this.#unusedAdmissionAt = Infinity;
    }
    return !isWaiting;
  }

  /**
   * Moves to the next fallback if no edge can be asked.
   * @param {number} now
   * @param {number} requestedAt The time at which the player made a request that is now failing.
   */
  considerFailover(now, requestedAt) {
    const next = this.#fallbacks[(this.#fallbacks.indexOf(this.pathway) + 1) % this.#fallbacks.length] ?? this.pathway;
    const isDue = now >= Math.max(requestedAt + FAILOVER_TIMEOUT_MS, this.#movedAt + this.#minDwellMs);
    if (this.#state === 'active' && this.connection.isUnreachable && isDue && next !== this.pathway) {
      this.#minDwellMs = Math.min(2 * this.#minDwellMs, IDLE_TIMEOUT_MS);
      this.#arriveUnasked(now, next);
    }
  }

  takeReport() {
    return {pathway: this.pathway, cmcd: this.#listener.takeCmcd(this.#state === 'resuming')};
  }

  /** @param {import('./types.js').Directive} directive */
  isArrival(directive) {
    if (this.#isWaiting()) {
      return Boolean(directive['X-ADMITTED']);
    }
    return this.#selectPathway(directive) !== this.pathway;
  }

  /**
   * @param {import('./types.js').Directive} directive
   * @param {number} sentAt
   */
  acceptDirective(directive, sentAt) {
    const isArrival = this.isArrival(directive);
    this.isRefused = false;
    this.#fallbacks = (directive['X-FALLBACKS'] ?? []).filter((pathway) => this.pathways.has(pathway));
    this.#minDwellMs = FAILOVER_TIMEOUT_MS;
    if (directive['X-GRANT']) {
      this.grant.renew(performance.now(), sentAt, directive['X-GRANT'], directive['X-BUCKET-MS']);
    }
    if (isArrival) {
      this.#state = 'active';
      this.#movedAt = performance.now();
      this.#unusedAdmissionAt = this.#movedAt;
      this.pathway = this.#selectPathway(directive);
    }
    this.#listener.onDirective(isArrival);
  }

  handleRefusal() {
    this.isRefused = true;
  }

  /**
   * Leaves the admission to the gate of pathway, where only the floor is paid for.
   * @param {number} now
   * @param {string} pathway
   */
  #arriveUnasked(now, pathway) {
    this.#state = 'active';
    this.pathway = pathway;
    this.#movedAt = now;
    this.grant.fallToFloor();
    // The reply to an earlier report would name the previous pathway, and be taken for a move back.
    this.connection.suspend();
    this.#listener.onDirective(true);
  }

  #isWaiting() {
    return this.#state === 'joining' || this.#state === 'resuming';
  }

  /**
   * Returns the directed pathway, if the manifest has it. The others in the list come with no admission.
   * @param {import('./types.js').Directive} directive
   * @returns {string}
   */
  #selectPathway(directive) {
    const [pathway] = directive['PATHWAY-PRIORITY'];
    return this.pathways.has(pathway) ? pathway : this.pathway;
  }
}
