// Prints random CMCD records as JSON Lines: each as @svta/cml-cmcd encodes it, and the values that the same library
// decodes from that encoding. Usage: node generate-cmcd.js COUNT

import {decodeCmcd, encodeCmcd, fromCmcdHeaders, fromCmcdQuery, toCmcdHeaders, toCmcdQuery, toCmcdValue} from '@svta/cml-cmcd';

let seed = 1;

/** Returns a seeded random integer in [0, limit). */
function drawInteger(/** @type {number} */ limit) {
  seed = (seed * 48271) % 2147483647;
  return Math.floor((seed / 2147483647) * limit);
}

const drawItem = (/** @type {any} */ items) => items[drawInteger(items.length)];
const drawText = (/** @type {number} */ maxLength) =>
  Array.from({length: 1 + drawInteger(maxLength)}, () => drawItem('abcXYZ019-_./:?&%+ ,;=()"\\')).join('');
const drawBoolean = () => drawInteger(2) === 0;

/** Returns a number, a list of one, or a list with one entry per track. */
function drawTrackValue(/** @type {number} */ limit) {
  const drawNumber = () => drawItem([0, drawInteger(limit), drawInteger(limit), drawInteger(limit) + 0.5, NaN]);
  const tags = drawItem([undefined, [''], ['v'], ['a'], ['av'], ['v', 'a'], ['a', 'v'], ['a', ''], ['', 'v'], ['c', 'a', 'av']]);
  return tags?.map((/** @type {string} */ tag) => (tag ? toCmcdValue(drawNumber(), {[tag]: true}) : drawNumber())) ?? drawNumber();
}

/** @type {Record<string, () => unknown>} */
const generators = {
  ...Object.fromEntries(['ab', 'bl', 'br', 'bsa', 'bsd', 'bsda', 'lab', 'lb', 'mtp', 'pb', 'tab', 'tb', 'tbl', 'tpb'].map((key) => [key, () => drawTrackValue(900_000)])),
  ...Object.fromEntries(['d', 'dfa', 'dl', 'ltc', 'msd', 'pt', 'rtp', 'sn', 'ttfb', 'ttlb', 'com.kiwara-age', 'com.kiwara-bytes'].map((key) => [key, () => drawInteger(900_000)])),
  ...Object.fromEntries(['cdn', 'cen', 'cid', 'cs', 'h', 'sid', 'url', 'com.example-Note'].map((key) => [key, () => drawText(60)])),
  ...Object.fromEntries(['bg', 'bs', 'nr', 'su'].map((key) => [key, drawBoolean])),
  e: () => drawItem(['t', 'ps', 'e', 'rr', 'rr', 'bc', 'ce']),
  ec: () => Array.from({length: 1 + drawInteger(3)}, () => drawText(8)),
  nor: () => [drawText(20), drawText(20)],
  ot: () => drawItem(['m', 'a', 'v', 'v', 'av', 'i', 'c', 'tt', 'k', 'o']),
  pr: () => drawItem([0, 1, 1.25]),
  rc: () => drawItem([200, 206, 403, 404, 503]),
  sf: () => drawItem(['d', 'h', 'o']),
  st: () => drawItem(['v', 'l', 'll']),
  sta: () => drawItem('spkrawefqd'),
};

/** Returns the video entry of a decoded list, or else its first untagged one. */
function selectVideoValue(/** @type {any} */ value) {
  const items = [value ?? []].flat();
  const item = items.find((entry) => entry.params?.v || entry.params?.av) ?? items.find((entry) => typeof entry === 'number');
  return item === undefined ? undefined : Math.floor(item.value ?? item);
}

function generateRecord() {
  /** @type {any} */
  const data = {ts: 1_799_000_000_000 + drawInteger(1e9)};
  for (const [key, generate] of Object.entries(generators)) {
    if (drawBoolean()) {
      data[key] = generate();
    }
  }
  /** @type {any} */
  const options = {version: drawItem([1, 2])};
  switch (drawInteger(3)) {
    case 0: {
      const query = toCmcdQuery(data, options);
      return {query, decoded: fromCmcdQuery(query)};
    }
    case 1: {
      const headers = toCmcdHeaders(data, options);
      return {headers, decoded: fromCmcdHeaders(headers)};
    }
    default: {
      const line = encodeCmcd(data, {version: 2, reportingMode: 'event'});
      return {line, decoded: decodeCmcd(line)};
    }
  }
}

for (let count = Number(process.argv[2]); count > 0; count--) {
  const {decoded, ...encoding} = /** @type {any} */ (generateRecord());
  const expected = {
    ...decoded, keyCount: Object.keys(decoded).length, ec: decoded.ec?.length,
    bl: selectVideoValue(decoded.bl), br: selectVideoValue(decoded.br), mtp: selectVideoValue(decoded.mtp),
  };
  console.log(JSON.stringify({...encoding, expected}));
}
