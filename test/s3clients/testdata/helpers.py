"""Requests that need no S3 client."""

import json
import os
import ssl
import subprocess
import urllib.error
import urllib.request


def send_request(url, method="GET", body=None, headers=None):
    """Return the status, headers and body of a request that has no credentials."""
    context = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    request = urllib.request.Request(url, body, headers or {}, method=method)
    try:
        response = urllib.request.urlopen(request, context=context)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read()


def post_form(form, content):
    fields = "".join(f'--b\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{value}\r\n' for name, value in form["fields"].items())
    body = f'{fields}--b\r\nContent-Disposition: form-data; name="file"; filename="a.jpg"\r\n\r\n{content}\r\n--b--\r\n'
    return send_request(form["url"], "POST", body.encode(), {"Content-Type": "multipart/form-data; boundary=b"})[0]


def run_shredstore(*arguments):
    return json.loads(subprocess.check_output([os.environ["SHREDSTORE"], *arguments, "--json"]))
