// Prints whether the module keeps a download while the page runs, and no reply of a PoP or an edge reaches it for 1.5 s.
// A page sees this when the browser's network process lacks CPU.

import {stdout} from 'node:process';
import {mock} from 'node:test';
import {startSteeredSession} from './environment.js';

const page = await startSteeredSession(/** @type {any} */ ({mock, after() {}}));
await page.advance(1000);
const request = await page.startRequest();
await page.advance(1500);
stdout.write(request.outcome || 'kept');
