// What calls that return a generator share.
'use strict';

// A generator that has thrown says that it is done, which would pass for the end of its rows. This one throws again.
function keepingFailure(generator) {
  const step = generator.next.bind(generator);
  let failure;
  generator.next = () => {
    if (failure) throw failure;
    try {
      return step();
    } catch (error) {
      throw (failure = error);
    }
  };
  return generator;
}

module.exports = { keepingFailure };
