"""Checks that boto3 can use the local store with default settings: check_local_store.py ENDPOINT"""

import io
import os
import sys
import unittest
import uuid

import boto3
from botocore.exceptions import ClientError

ENDPOINT = sys.argv.pop(1)
MIB = 1 << 20


class LocalStore(unittest.TestCase):
    def setUp(self):
        self.s3 = boto3.client("s3", endpoint_url=ENDPOINT)
        self.bucket = str(uuid.uuid4())
        self.s3.create_bucket(Bucket=self.bucket)
        self.s3.head_bucket(Bucket=self.bucket)

    def put(self, key, body=b"", **options):
        return self.s3.put_object(Bucket=self.bucket, Key=key, Body=body, **options)

    def get(self, key, **options):
        return self.s3.get_object(Bucket=self.bucket, Key=key, **options)["Body"].read()

    def pages(self, **options):
        return list(self.s3.get_paginator("list_objects_v2").paginate(Bucket=self.bucket, **options))

    def assertRefused(self, code, call):
        with self.assertRaises(ClientError) as caught:
            call()
        self.assertEqual(caught.exception.response["Error"]["Code"], code)

    def test_only_the_first_put_if_absent_wins(self):
        body = os.urandom(3 * MIB)
        etag = self.put("slot", io.BytesIO(body), IfNoneMatch="*")["ETag"]  # a file waits for 100 Continue
        self.assertRefused("PreconditionFailed", lambda: self.put("slot", b"late", IfNoneMatch="*"))
        self.assertEqual(self.get("slot"), body)
        head = self.s3.head_object(Bucket=self.bucket, Key="slot")
        self.assertEqual((head["ETag"], head["ContentLength"]), (etag, len(body)))

    def test_ranges(self):
        self.put("digits", b"0123456789")
        self.assertEqual(self.get("digits", Range="bytes=2-4"), b"234")
        self.assertEqual(self.get("digits", Range="bytes=-2"), b"89")
        self.assertRefused("InvalidRange", lambda: self.get("digits", Range="bytes=10-"))

    def test_listings_keep_odd_keys_across_pages(self):
        keys = sorted(["a", "a/b", "a b", "a+b", "a%2Fb", "ü/é", "x&<y>", "line\nbreak"])
        for key in keys:
            self.put(key)
        pages = self.pages(PaginationConfig={"PageSize": 3})
        self.assertEqual([o["Key"] for page in pages for o in page["Contents"]], keys)
        self.assertEqual([p["Prefix"] for p in self.pages(Delimiter="/")[0]["CommonPrefixes"]], ["a/", "ü/"])
        objects = boto3.resource("s3", endpoint_url=ENDPOINT).Bucket(self.bucket).objects
        self.assertEqual([o.key for o in objects.page_size(3)], keys)

    def test_deletes(self):
        for key in "abc":
            self.put(key)
        self.s3.delete_object(Bucket=self.bucket, Key="a")
        result = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": "b"}, {"Key": "c"}]})
        self.assertEqual([o["Key"] for o in result["Deleted"]], ["b", "c"])
        self.assertEqual(self.pages()[0]["KeyCount"], 0)
        self.assertRefused("NoSuchKey", lambda: self.get("a"))
        self.assertRefused("404", lambda: self.s3.head_object(Bucket=self.bucket, Key="b"))

    def test_a_large_file_goes_up_and_down_in_parts(self):
        body, copy = os.urandom(20 * MIB), io.BytesIO()
        self.s3.upload_fileobj(io.BytesIO(body), self.bucket, "pack")
        self.s3.download_fileobj(self.bucket, "pack", copy)
        self.assertTrue(copy.getvalue() == body)


unittest.main()
