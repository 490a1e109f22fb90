// Runs a function whose snapshot or transaction ends when it returns.
'use strict';

const { inspect, types } = require('node:util');
const { promiseHooks } = require('node:v8');

// `view` ends as `work` returns, so work that would go on later is refused.
function runNow(work, argument, view) {
  try {
    const result = work(argument);
    const isPromise = typeof result?.then === 'function';
    if (!isPromise && !types.isGeneratorObject(result)) return result;
    if (isPromise) result.then(undefined, () => {}); // that its transaction has ended is said below
    throw new TypeError(
      'the function must have done its work when it returns; to await or yield, use begin or snapshot',
    );
  } finally {
    view.endLoan();
  }
}

// Only `inspect` tells a promise's state at once. A program can change its defaults.
function isUnfulfilled(promise) {
  const text = inspect(promise, { depth: 0, customInspect: false, colors: false, sorted: false });
  return /^[^{]*\{\s*<(pending|rejected)>/.test(text);
}

// An async function that has reached an `await`, or has thrown, has done only part of its writes, whether or not the
// body returns its promise.
function runBody(body, transaction, view) {
  const made = [];
  const stopWatching = promiseHooks.onInit((promise) => made.push(promise));
  let result;
  try {
    result = runNow(body, transaction, view);
  } finally {
    stopWatching();
  }
  const unfulfilled = made.filter(isUnfulfilled);
  if (unfulfilled.length === 0) return result;
  for (const promise of unfulfilled) promise.then(undefined, () => {}); // the error below stands for theirs
  throw new TypeError(
    'the body left a promise pending or rejected, so nothing was committed; ' +
      'call async functions outside it, or use begin',
  );
}

module.exports = { runBody, runNow };
