// What the edges have permitted one playback: its pathway, its admission and its grant.

import {EdgeConnection} from './connection.js';
import {Grant} from './grant.js';
import {Pathways} from './pathways.js';

// A PoP counts a request as an arrival after 15 s without one. The margin covers the request's transit.
const IDLE_TIMEOUT_MS = 14000;
// A request that was waiting uses its admission within this time.
const ADMISSION_USE_MS = 200;
// An admission token covers a request for this long.
const ADMISSION_LIFETIME_MS = 1000;
// While no edge directs moves, the player leaves a pathway on which requests have been failing for this long.
const FAILOVER_TIMEOUT_MS = 2000;
// performance.now() can stop while the device sleeps. Date.now() then gains at least this much on it.
const MIN_SLEEP_MS = 2000;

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
 * An active player resumes too if no PoP has answered a media request for 14 s, or if it did not reach a new PoP in time.
 * While no edge answers, a player starts or resumes on a pathway whose gate admits it, or on the one that it has just left.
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
  /** The time of a move or admission after which the PoP has answered no media request yet. */
  #unansweredAdmissionAt = Infinity;
  /** The time of the last admission, or at which the last media request was sent that a PoP answered. */
  #answeredAt = -Infinity;
  #wallClockOffsetMs = Date.now() - performance.now();
  /** @type {import('./types.js').Directive['X-MODE']} */
  #mode;
  /** @type {string[]} The pathways whose gates admit the player without an edge. In shadow mode, all listed ones. */
  #fallbacks = [];
  /** @type {{pathway: string, answeredAt: number} | undefined} The pathway before a move, until the new one answers. */
  #previous;
  /** An active player asks for an admission, which moves it off its failing PoP. It retries that PoP meanwhile. */
  #isRequestingFailover = false;
  #movedAt = -Infinity;
  /** It doubles with each failover, because a gate that reaches no edge may hold an arrival for several seconds. */
  #minDwellMs = FAILOVER_TIMEOUT_MS;
  #listener;
  #mediaActiveAt;
  #pathwayActiveAt;

  /**
   * @param {number} now
   * @param {import('./manifest.js').SteeringSignals} signals
   * @param {string[]} manifestUrls Before and after redirects.
   * @param {number} initialKbps
   * @param {SteeringListener} listener
   */
  constructor(now, signals, manifestUrls, initialKbps, listener) {
    this.grant = new Grant(now, initialKbps);
    this.pathways = new Pathways(signals.alternatives);
    /** @type {EdgeConnection} */
    this.connection = new EdgeConnection(signals.steeringUrl, this);
    this.connection.pathways = this.pathways.names;
    this.#listener = listener;
    this.#mediaActiveAt = now;
    this.#pathwayActiveAt = now;
    // The session API has sent a session with a token to the PoP that serves its manifest.
    const hasToken = new URL(signals.steeringUrl).searchParams.has('token');
    this.pathway = hasToken ? (manifestUrls.map((url) => this.pathways.findResource(url)).find(Boolean)?.pathway ?? '') : '';
    const waitingState = hasToken ? 'resuming' : 'joining';
    this.#state = this.pathway ? 'idle' : waitingState;
    // After a redirect, the gate may be that of another pathway.
    if (signals.isFromSelfRunGate && manifestUrls.every((url) => this.pathways.findResource(url)?.pathway === this.pathway)) {
      this.#fallbacks = [this.pathway];
    }
  }

  get isWaiting() {
    return this.#state === 'joining' || this.#state === 'resuming';
  }

  /**
   * Takes the pathways and the edge of a manifest that the player has read again.
   * @param {import('./manifest.js').SteeringSignals} signals
   */
  replacePathways(signals) {
    this.connection.addEndpoint(signals.steeringUrl);
    this.pathways.replaceAlternatives(signals.alternatives);
    if (String(this.pathways.names) !== String(this.connection.pathways)) {
      this.connection.pathways = this.pathways.names;
      // Only a poll tells the edge.
      this.connection.suspend();
    }
  }

  /**
   * Ends the grant's expired steps, and detects an idle player.
   * @param {number} now
   * @param {boolean} isPaused Also true before the first segment.
   */
  advance(now, isPaused) {
    this.#subtractSleep(now);
    this.grant.advance(now);
    // A paused player would arrive long after its admission token has expired.
    const hasLapsed = isPaused && now > this.#unusedAdmissionAt + ADMISSION_USE_MS;
    if (this.#state !== 'idle' && (hasLapsed || now - this.#mediaActiveAt >= IDLE_TIMEOUT_MS)) {
      this.#endAdmission('idle');
    }
    if (this.#state !== 'resuming' || !this.connection.isUnreachable || now >= this.grant.idleUntil) {
      return;
    }
    if (this.#fallbacks.length > 0) {
      this.#arriveUnasked(now, this.#fallbacks[0]);
    } else {
      this.#returnToPrevious(now);
    }
  }

  /**
   * Undoes a move that the new PoP has not answered, if the previous one still counts the player, so that this is no arrival.
   * @param {number} now
   */
  #returnToPrevious(now) {
    if (this.#previous && now - this.#previous.answeredAt < IDLE_TIMEOUT_MS) {
      this.#unansweredAdmissionAt = Infinity;
      this.#arriveUnasked(now, this.#previous.pathway, this.#previous.answeredAt);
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
   * on reloading its playlists, while its floor or a gate pays for them.
   * @param {number} now
   * @param {boolean} needsMedia
   */
  requestAccess(now, needsMedia) {
    const isUnpaid = this.grant.isChargingManifests && now >= Math.max(this.grant.idleUntil, this.#mediaActiveAt + IDLE_TIMEOUT_MS);
    if (this.#state === 'idle' && (needsMedia || isUnpaid || now - this.#pathwayActiveAt >= IDLE_TIMEOUT_MS)) {
      this.#state = 'resuming';
    }
    const {isWaiting} = this;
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
   * Asks for admission again if a media request that is about to be sent, or has no answer yet, would be an arrival that no
   * admission token covers. It reports whether the player must now wait.
   * @param {number} now
   * @param {boolean} mayArrive Whether the request is a retry, or the first since the last admission.
   */
  requireAdmission(now, mayArrive) {
    const hasLapsed = mayArrive && now > this.#unansweredAdmissionAt + ADMISSION_LIFETIME_MS && !this.#fallbacks.includes(this.pathway);
    if (this.#state === 'active' && (hasLapsed || now - this.#answeredAt >= IDLE_TIMEOUT_MS)) {
      this.#endAdmission('resuming');
    }
    return this.isWaiting;
  }

  /**
   * Notes that a PoP has answered a media request.
   * @param {number} sentAt
   */
  recordAnswer(sentAt) {
    this.#answeredAt = Math.max(this.#answeredAt, sentAt);
    if (sentAt >= this.#unansweredAdmissionAt) {
      this.#unansweredAdmissionAt = Infinity;
      this.#previous = undefined;
    }
  }

  /**
   * Leaves a failing pathway if no edge would direct the player away from it.
   * @param {number} now
   * @param {number} failingSince
   */
  considerFailover(now, failingSince) {
    if (this.#state !== 'active' || now < Math.max(failingSince + FAILOVER_TIMEOUT_MS, this.#movedAt + this.#minDwellMs)) {
      return;
    }
    // A directive lists the present pathway first, so only the manifest's order reaches every fallback.
    const candidates = this.pathways.names.filter((name) => name === this.pathway || this.#fallbacks.includes(name));
    const next = candidates[(candidates.indexOf(this.pathway) + 1) % candidates.length] ?? this.pathway;
    if ((this.connection.isUnreachable || this.#mode === 'shadow') && next !== this.pathway) {
      this.#minDwellMs = Math.min(2 * this.#minDwellMs, IDLE_TIMEOUT_MS);
      this.#arriveUnasked(now, next);
    } else if (this.connection.isUnreachable) {
      this.#returnToPrevious(now);
    } else if (this.#mode === 'undirected' && this.pathways.names.length > 1 && !this.#isRequestingFailover) {
      this.#isRequestingFailover = true;
      // The reply to an earlier report would be taken for an admission.
      this.connection.suspend();
    }
  }

  /** Notes that the pathway works again. */
  cancelFailover() {
    this.#isRequestingFailover = false;
  }

  takeReport() {
    return {pathway: this.pathway, cmcd: this.#listener.takeCmcd(this.#state === 'resuming' || this.#isRequestingFailover)};
  }

  /** @param {import('./types.js').Directive} directive */
  isArrival(directive) {
    if (this.isWaiting || this.#isRequestingFailover) {
      return Boolean(directive['X-ADMITTED']) && this.pathways.has(directive['PATHWAY-PRIORITY'][0]);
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
    this.#mode = directive['X-MODE'];
    this.#isRequestingFailover &&= !isArrival && this.#mode === 'undirected';
    const fallbacks = directive[this.#mode === 'shadow' ? 'PATHWAY-PRIORITY' : 'X-FALLBACKS'] ?? [];
    this.#fallbacks = fallbacks.filter((pathway) => this.pathways.has(pathway));
    this.#minDwellMs = FAILOVER_TIMEOUT_MS;
    if (directive['X-GRANT']) {
      this.grant.renew(performance.now(), sentAt, directive['X-GRANT'], directive['X-BUCKET-MS']);
    }
    if (isArrival && this.#selectPathway(directive) !== this.pathway) {
      const mayReturn = directive['X-PREVIOUS'] === this.pathway && this.#unansweredAdmissionAt === Infinity;
      this.#previous = mayReturn ? {pathway: this.pathway, answeredAt: this.#answeredAt} : undefined;
      this.grant.endOverhead();
    }
    this.grant.renewOverhead(sentAt, directive['X-OVERHEAD']);
    if (isArrival) {
      this.#state = 'active';
      this.#movedAt = performance.now();
      this.#unusedAdmissionAt = this.#movedAt;
      this.#unansweredAdmissionAt = this.#movedAt;
      this.#answeredAt = this.#movedAt;
      this.pathway = this.#selectPathway(directive);
    }
    if (directive['X-AWAITS-SEAT'] && this.#state === 'active') {
      this.#endAdmission('resuming');
    }
    if (this.#mode === 'shadow' && this.#state === 'resuming' && this.#fallbacks.length > 0 && performance.now() < this.grant.idleUntil) {
      this.#arriveUnasked(performance.now(), this.pathway || this.#fallbacks[0]);
    } else {
      this.#listener.onDirective(isArrival);
    }
  }

  handleRefusal() {
    this.isRefused = true;
  }

  /**
   * Leaves the admission to the gate of pathway, or goes without one in shadow mode. Only the floor is paid for there.
   * @param {number} now
   * @param {string} pathway
   * @param {number} [answeredAt] The time from which the PoP counts the player as idle.
   */
  #arriveUnasked(now, pathway, answeredAt = now) {
    this.#state = 'active';
    this.#isRequestingFailover = false;
    this.pathway = pathway;
    this.#movedAt = now;
    this.#answeredAt = answeredAt;
    this.#previous = undefined;
    this.grant.fallToFloor();
    this.grant.endOverhead();
    // The reply to an earlier report would name the previous pathway, and be taken for a move back.
    this.connection.suspend();
    this.#listener.onDirective(true);
  }

  /** @param {'idle' | 'resuming'} state */
  #endAdmission(state) {
    this.#state = state;
    this.#isRequestingFailover = false;
    this.#unusedAdmissionAt = Infinity;
    // The reply to an earlier report would be taken for an admission.
    this.connection.suspend();
  }

  /**
   * Counts the time for which the device has slept as time without a download.
   * @param {number} now
   */
  #subtractSleep(now) {
    const sleepMs = Date.now() - now - this.#wallClockOffsetMs;
    this.#wallClockOffsetMs += sleepMs;
    if (sleepMs >= MIN_SLEEP_MS) {
      this.#answeredAt -= sleepMs;
      this.#unansweredAdmissionAt -= sleepMs;
      this.#previous = undefined;
      this.grant.shortenSteps(sleepMs);
    }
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
