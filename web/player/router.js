// Gives each request of a player to its session. A player can have several: it preloads the next channel while it plays
// one, or returns to a channel after an advertisement without reading its manifest again.

import {parseSteeringSignals} from './manifest.js';
import {Session} from './session.js';
import {findSteeringToken, findToken} from './token.js';

// A page can import the module from more than one edge.
const ROUTER_KEY = Symbol.for('com.kiwara.steer.router');

/**
 * Gives video and options to the router of player, and reports whether player has one.
 * @param {any} player
 * @param {HTMLMediaElement} video
 * @param {import('./types.js').Options} options
 */
export function reconfigureRouter(player, video, options) {
  player[ROUTER_KEY]?.configure(video, options);
  return ROUTER_KEY in player;
}

/**
 * Returns the session identifier at the start of the playback token in url, or undefined.
 * @param {string} url
 */
const findSessionId = (url) => /^([0-9a-f]{16})./.exec(findToken(url) ?? '')?.[1];

export class SessionRouter {
  /** @type {Map<string, Session>} By playback token, or else by steering URL. A session keeps its token bucket if the player loads it again. */
  #sessions = new Map();
  /** @type {Map<string, Session>} */
  #sessionsByManifestUrl = new Map();
  /** @type {Set<string | undefined>} The sessions of the multivariant playlists and MPDs that have been read. */
  #readSessionIds = new Set();
  /** @type {Set<string>} */
  #reportedSessionIds = new Set();
  /** The session of what the player has loaded. Only this one limits the player. */
  #current;
  #video;
  #options;
  #adapter;

  /**
   * @param {any} player
   * @param {HTMLMediaElement} video
   * @param {import('./types.js').Options} options
   * @param {import('./types.js').Adapter} adapter
   */
  constructor(player, video, options, adapter) {
    this.#video = video;
    this.#options = options;
    this.#adapter = adapter;
    this.#current = this.#createSession();
    this.#current.enterForeground(video, options);
    this.#current.applyLimit();
    player[ROUTER_KEY] = this;
  }

  get current() {
    return this.#current;
  }

  /**
   * Sets the element and the options of the next load.
   * @param {HTMLMediaElement} video
   * @param {import('./types.js').Options} options
   */
  configure(video, options) {
    this.#video = video;
    this.#options = options;
  }

  /** @param {string} url */
  findSession(url) {
    if (this.#current.findResource(url)) {
      return this.#current;
    }
    return [...this.#sessions.values()].find((session) => session.findResource(url)?.hasToken) ?? this.#current;
  }

  /**
   * Reads a manifest or a media playlist before the player does.
   * @param {string} text
   * @param {string} playerUrl The URL that the player requested.
   * @param {string} requestUrl That URL on the pathway to which the request went.
   * @param {string} responseUrl The URL after redirects.
   */
  readManifest(text, playerUrl, requestUrl, responseUrl) {
    const signals = parseSteeringSignals(text, responseUrl);
    let session = this.findSession(requestUrl);
    if (/#EXT-X-STREAM-INF|<MPD/.test(text)) {
      this.#readSessionIds.add(findSessionId(responseUrl));
    }
    if (signals) {
      const key = findSteeringToken(signals.steeringUrl) || signals.steeringUrl;
      session = this.#sessions.get(key) ?? this.#createSession();
      session.readSignals(signals, [requestUrl, responseUrl]);
      this.#sessions.set(key, session);
      this.#sessionsByManifestUrl.set(playerUrl, session);
    }
    session.recordRedirect(requestUrl, responseUrl);
  }

  /**
   * Reports an error to the page, once for each session, if the player's download from url has a playback token and is not steered.
   * @param {string} url
   * @param {string} [bypassCause] Why the request has not passed the module. Empty if it has.
   */
  checkAttachment(url, bypassCause) {
    const id = findSessionId(url);
    if (!id || this.#reportedSessionIds.has(id)) {
      return;
    }
    const hasManifest = this.#readSessionIds.has(id) || this.findSession(url).findResource(url);
    const cause = hasManifest ? bypassCause : bypassCause || 'it has not read the manifest; call the adapter before the player loads that';
    if (cause) {
      this.#reportedSessionIds.add(id);
      const error = new Error(`the steer module does not control the session ${id}: ${cause}`);
      const {onError} = this.#options;
      // The player must not see an exception.
      setTimeout(() => {
        if (!onError) {
          throw error;
        }
        onError(error);
      }, 0);
    }
  }

  /**
   * Makes the session of the manifest at playerUrl the current one, if that manifest has been read and names a steer edge.
   * @param {string} playerUrl
   */
  selectManifest(playerUrl) {
    this.selectSession(this.#sessionsByManifestUrl.get(playerUrl) ?? this.#current);
  }

  /** @param {Session} session */
  selectSession(session) {
    if (session !== this.#current) {
      this.#replaceCurrent(session);
      session.applyLimit();
    }
  }

  /** Notes that the player has unloaded. Its sessions still steer any request with their tokens. */
  deselectSession() {
    // The limit waits for the next request, because Shaka Player fails if it is configured while it saves its manifest.
    this.#replaceCurrent(this.#createSession());
  }

  /** Ends all downloads, for a player that keeps none across loads. */
  reset() {
    [this.#current, ...this.#sessions.values()].forEach((session) => session.cancelDownloads());
    this.deselectSession();
  }

  /** @param {Session} session */
  #replaceCurrent(session) {
    this.#current.enterBackground();
    this.#current = session;
    session.enterForeground(this.#video, this.#options);
  }

  #createSession() {
    return new Session(this.#video, this.#options, this.#adapter);
  }
}
