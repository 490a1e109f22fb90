// The test suite of abstract-level. The arguments are the built package and an empty folder.
'use strict';

const { join } = require('node:path');
const suite = require('abstract-level/test');
const test = require('tape');

const [packageFolder, folder] = process.argv.slice(2);
const { WharfLevel } = require(join(packageFolder, 'level.js'));

let count = 0;
suite({ test, factory: (options) => new WharfLevel(join(folder, `${++count}.db`), options) });
