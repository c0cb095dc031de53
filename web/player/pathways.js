// Maps a URL on one pathway to the same resource on another.

import {findToken} from './token.js';

/**
 * @typedef {object} Resource
 * @property {string} pathway The pathway of the URL from which the resource was found.
 * @property {boolean} hasToken The URL has the playback token of the manifest, so it belongs to no other session.
 * @property {boolean} lacksToken The manifest's URLs have a playback token, and this one has none.
 * @property {(pathway: string) => string} getUrl
 */

// A CDN can redirect each request to another location.
const MAX_REDIRECT_COUNT = 64;

/** The URL prefixes of a manifest's pathways. The URLs of one resource differ only in these. */
export class Pathways {
  /** @type {string[]} In the order of the manifest. */
  names = [];
  /** @type {Map<string, string>[]} */
  #prefixGroups = [];
  /** @type {(string | undefined)[]} */
  #tokens = [];
  /** @type {Map<string, string>} The pathway's prefix for each prefix to which a PoP has redirected, oldest first. */
  #redirects = new Map();

  /** @param {Map<string, string>[]} alternatives Each maps pathway names to their URLs for one resource. */
  constructor(alternatives) {
    this.replaceAlternatives(alternatives);
  }

  /** @param {Map<string, string>[]} alternatives */
  replaceAlternatives(alternatives) {
    const entries = alternatives.reduce((list, urls) => [...list, ...urls], /** @type {[string, string][]} */ ([]));
    this.names = [...new Set(entries.map(([name]) => name))];
    this.#tokens = entries.map(([, url]) => findToken(url)).filter(Boolean);
    this.#prefixGroups = alternatives.filter((urls) => urls.size > 0).map(removeCommonSuffix);
  }

  /** @param {string} pathway */
  has(pathway) {
    return this.names.includes(pathway);
  }

  /**
   * Notes the final URL of a manifest, against which the player resolves the URLs in it.
   * @param {string} requestUrl
   * @param {string} responseUrl
   */
  recordRedirect(requestUrl, responseUrl) {
    if (this.findResource(requestUrl) && !this.#matchPrefix(responseUrl)) {
      const [source, target] = removeCommonSuffix(new Map([['source', this.#undoRedirect(requestUrl)], ['target', responseUrl]])).values();
      this.#redirects.delete(target);
      this.#redirects = new Map([...this.#redirects.set(target, source)].slice(-MAX_REDIRECT_COUNT));
    }
  }

  /**
   * Returns the resource at url, or undefined if url is on no pathway or has another session's token.
   * @param {string} url
   * @returns {Resource | undefined}
   */
  findResource(url) {
    const resource = this.#matchPrefix(url) ?? this.#matchPrefix(this.#undoRedirect(url));
    return resource && {...resource, getUrl: (target) => (target === resource.pathway ? url : resource.getUrl(target))};
  }

  /** @param {string} url */
  #undoRedirect(url) {
    const [redirect] = [...this.#redirects].filter(([target]) => url.startsWith(target)).sort(([first], [second]) => second.length - first.length);
    return redirect ? redirect[1] + url.slice(redirect[0].length) : url;
  }

  /**
   * Returns the resource of the longest matching prefix.
   * @param {string} url
   * @returns {Resource | undefined}
   */
  #matchPrefix(url) {
    const token = findToken(url);
    const hasToken = this.#tokens.includes(token);
    if (token && this.#tokens.length > 0 && !hasToken) {
      return undefined;
    }
    const lacksToken = !token && this.#tokens.length > 0;
    let resource;
    let matchedLength = 0;
    for (const prefixes of this.#prefixGroups) {
      for (const [pathway, prefix] of prefixes) {
        if (prefix.length > matchedLength && url.startsWith(prefix)) {
          matchedLength = prefix.length;
          resource = {pathway, hasToken, lacksToken, getUrl: (/** @type {string} */ target) => (prefixes.get(target) ?? prefix) + url.slice(prefix.length)};
        }
      }
    }
    return resource;
  }
}

/**
 * Returns urls without their file names, and without the trailing directories that all of them share.
 * @param {Map<string, string>} urls
 */
function removeCommonSuffix(urls) {
  const entries = [...urls].map(([pathway, url]) => {
    const {origin, pathname} = new URL(url);
    return {pathway, origin, directories: pathname.split('/').slice(1, -1)};
  });
  const getLastDirectory = (/** @type {typeof entries[0]} */ {directories}) => directories[directories.length - 1];
  while (entries.every((entry) => entry.directories.length > 0 && getLastDirectory(entry) === getLastDirectory(entries[0]))) {
    entries.forEach((entry) => entry.directories.pop());
  }
  return new Map(entries.map(({pathway, origin, directories}) => [pathway, [origin, ...directories, ''].join('/')]));
}
