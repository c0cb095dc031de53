// Starts the player that the page's query specifies, and records what it does for internal/lab/browser.

import {measureBuffer, PlaybackMeter} from '../demo/meter.js';
import {startPlayer} from '../demo/players.js';
import {actions, signRequests} from './actions.js';
import {variations} from './variations.js';

const SAMPLE_INTERVAL_MS = 200;
const RESTART_DELAY_MS = 1000;

// On a machine with only loopback, Chromium reports that it is offline, and hls.js then never retries a failed segment.
Object.defineProperty(navigator, 'onLine', {value: true});

const specification = JSON.parse(new URLSearchParams(location.search).get('specification') ?? '');
const video = /** @type {HTMLVideoElement} */ (document.querySelector('video'));
const meter = new PlaybackMeter(video);
const playerStatus = Object.assign(meter.totals, {token: '', directedAtMs: 0, socketMessageCount: 0, fatalErrors: /** @type {string[]} */ ([])});

async function runSession() {
  let pathway = '';
  let hasFailed = false;
  const session = startPlayer(video, {
    ...specification,
    configuration,
    onCreate(player) {
      Object.assign(window, {player, runAction: (/** @type {string} */ name) =>
        actions[name]({player, video, settings: specification, playerStatus}).catch((error) => playerStatus.fatalErrors.push(`${name}: ${error.code ?? error}`))});
      // The players share their processors with the servers. After three dropped frames, Shaka Player would ban a variant for 30 s.
      if (specification.kind.startsWith('shaka') && specification.withoutModule) {
        player.configure('abr.droppedFrames', false);
      }
      if (specification.variation === 'signed requests') {
        signRequests(player, specification.kind);
      }
    },
    onChange(updated) {
      console.log(`${updated.pathway} at ${updated.ceilingKbps} kbit/s, with ${measureBuffer(video).toFixed(1)} s of buffer`);
      if (updated.pathway !== pathway) {
        pathway = updated.pathway;
        playerStatus.directedAtMs = Date.now();
      }
    },
    async onFatalError(description) {
      console.log(`fatal error: ${description}`);
      playerStatus.fatalErrors.push(description);
      if (specification.restarts && !hasFailed) {
        hasFailed = true;
        await (await session).destroy();
        setTimeout(runSession, RESTART_DELAY_MS);
      }
    },
  });
  playerStatus.token = (await session).playback.token;
  console.log(`started session ${playerStatus.token.slice(0, 16)}`);
}

let loggedStalledMs = 0;

/** Takes a sample, and logs each stall at its end. */
function samplePlayback() {
  const previousStalledMs = playerStatus.stalledMs;
  meter.takeSample();
  if (playerStatus.stalledMs === previousStalledMs && previousStalledMs > loggedStalledMs) {
    console.log(`stalled for ${previousStalledMs - loggedStalledMs} ms`);
    loggedStalledMs = previousStalledMs;
  }
}

function listFetches() {
  const entries = /** @type {PerformanceResourceTiming[]} */ (performance.getEntriesByType('resource'));
  return entries.map((entry) => {
    const {hostname, host, pathname, searchParams} = new URL(entry.name);
    return {
      host: hostname,
      file: pathname.split('/').pop(),
      startedAtMs: Math.round(performance.timeOrigin + entry.startTime),
      durationMs: Math.round(entry.duration),
      status: entry.responseStatus,
      hasWrongSignature: searchParams.getAll('signed_host').some((value) => value !== host),
    };
  });
}

/** @param {any} error */
function recordModuleException(error) {
  if (error?.stack?.split('\n')[1]?.includes('/v1/player.js')) {
    playerStatus.fatalErrors.push(error.stack);
  }
}

window.WebSocket = class extends WebSocket {
  /** @param {string | URL} url */
  constructor(url) {
    super(url);
    this.addEventListener('message', () => playerStatus.socketMessageCount++);
  }
};
const configuration = variations[specification.variation]?.();
addEventListener('error', (event) => recordModuleException(event.error));
addEventListener('unhandledrejection', (event) => recordModuleException(event.reason));
performance.setResourceTimingBufferSize(100_000);
Object.assign(window, {video, playerStatus, listFetches});
setInterval(samplePlayback, SAMPLE_INTERVAL_MS);
runSession().catch((error) => playerStatus.fatalErrors.push(String(error)));
