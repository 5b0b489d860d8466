/** Registration, outages of the controllers, and their forced recovery. */
package io.gemlog.verification.scenario.controller;
